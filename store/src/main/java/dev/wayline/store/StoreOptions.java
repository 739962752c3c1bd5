package dev.wayline.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.store.s3.Addressing;
import dev.wayline.store.s3.Encryption;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import software.amazon.awssdk.awscore.endpoint.DualstackEnabledProvider;
import software.amazon.awssdk.awscore.endpoint.FipsEnabledProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;

/** The picocli mixin of every command that opens a store. */
public final class StoreOptions {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--store",
      paramLabel = "URL",
      required = true,
      defaultValue = "${env:WAYLINE_STORE}",
      description =
          "The bucket and prefix, as s3://bucket/prefix or azure://account/container/prefix. Env: WAYLINE_STORE.")
  private @Nullable String storeUrl;

  @Option(
      names = "--store-endpoint",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:WAYLINE_STORE_ENDPOINT}",
      description =
          "Another server than the cloud's, as http[s]://host[:port]. Objects are sharded over several"
              + " endpoints, so their order must never change. Default: AWS_ENDPOINT_URL_S3,"
              + " AWS_ENDPOINT_URL, or else Amazon S3 or Azure. Env: WAYLINE_STORE_ENDPOINT.")
  private @Nullable List<String> endpointUrls;

  @Option(
      names = "--store-virtual-host",
      defaultValue = "${env:WAYLINE_STORE_VIRTUAL_HOST:-false}",
      description =
          "Addresses the bucket as BUCKET.HOST at --store-endpoint, in place of HOST/BUCKET; on Azure, the account. Env: WAYLINE_STORE_VIRTUAL_HOST.")
  private boolean usesVirtualHost;

  @Option(
      names = "--store-region",
      paramLabel = "REGION",
      defaultValue = "${env:WAYLINE_STORE_REGION}",
      description =
          "The bucket's region. Default: the AWS configuration's region, or else us-east-1 with"
              + " --store-endpoint. Env: WAYLINE_STORE_REGION.")
  private @Nullable String region;

  @Option(
      names = "--store-encryption",
      paramLabel = "AES256|aws:kms",
      defaultValue = "${env:WAYLINE_STORE_ENCRYPTION}",
      description =
          "The server-side encryption of each write. Default: the bucket's. Env: WAYLINE_STORE_ENCRYPTION.")
  private @Nullable String encryption;

  @Option(
      names = "--store-kms-key",
      paramLabel = "ID",
      defaultValue = "${env:WAYLINE_STORE_KMS_KEY}",
      description = "The ID or ARN of the key for aws:kms. Env: WAYLINE_STORE_KMS_KEY.")
  private @Nullable String kmsKeyId;

  /** Validates the options, and throws {@link ParameterException} if one is invalid. */
  public StoreConfig toConfig() {
    return toConfig(System.getenv());
  }

  StoreConfig toConfig(Map<String, String> environment) {
    return reportInvalidOption(
        () ->
            createConfig(
                    requireNonNull(storeUrl), endpointUrls, region, usesVirtualHost, environment)
                .withEncryption(new Encryption(encryption, kmsKeyId)));
  }

  /**
   * Returns the configuration of a second store. If it has the same service, null means this one's
   * endpoints or region.
   */
  public StoreConfig toConfig(
      String otherUrl, @Nullable List<String> otherEndpointUrls, @Nullable String otherRegion) {
    StoreConfig config = toConfig();
    if (StoreConfig.isAzureUrl(otherUrl) != (config.azureAccount() != null)) {
      return reportInvalidOption(
          () -> createConfig(otherUrl, otherEndpointUrls, otherRegion, false, System.getenv()));
    }
    return reportInvalidOption(
        () ->
            createConfig(
                    otherUrl,
                    otherEndpointUrls == null ? endpointUrls : otherEndpointUrls,
                    requireNonNullElse(otherRegion, config.region()),
                    usesVirtualHost && otherEndpointUrls == null,
                    System.getenv())
                .withEncryption(config.encryption()));
  }

  private StoreConfig reportInvalidOption(Supplier<StoreConfig> createConfig) {
    try {
      return createConfig.get();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(requireNonNull(command).commandLine(), e.getMessage(), e);
    }
  }

  private static StoreConfig createConfig(
      String url,
      @Nullable List<String> endpointUrls,
      @Nullable String region,
      boolean usesVirtualHost,
      Map<String, String> environment) {
    checkArgument(
        endpointUrls == null || !endpointUrls.isEmpty(),
        "--store-endpoint needs a URL of the form http[s]://host[:port]");
    if (StoreConfig.isAzureUrl(url)) {
      // No AWS setting applies, and the search for a region could end at EC2's metadata service.
      return StoreConfig.parse(url, requireNonNullElse(endpointUrls, List.of()), "none")
          .withAddressing(new Addressing(false, false, usesVirtualHost));
    }
    List<String> endpoints = requireNonNullElse(endpointUrls, listAwsEndpoints(environment));
    return StoreConfig.parse(
            url, endpoints, region != null ? region : findDefaultRegion(endpoints.isEmpty()))
        .withAddressing(
            new Addressing(
                FipsEnabledProvider.builder().build().isFipsEnabled().orElse(false),
                DualstackEnabledProvider.builder().build().isDualstackEnabled().orElse(false),
                usesVirtualHost));
  }

  /** Returns the endpoint that the AWS tools would take from {@code environment}, or none. */
  private static List<String> listAwsEndpoints(Map<String, String> environment) {
    if (Boolean.parseBoolean(environment.get("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"))) {
      return List.of();
    }
    return Stream.of("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
        .map(name -> environment.getOrDefault(name, ""))
        .filter(url -> !url.isBlank())
        .limit(1)
        .toList();
  }

  private static String findDefaultRegion(boolean isAmazonS3) {
    // The default chain ends at EC2's metadata service, which knows nothing about other stores.
    AwsRegionProviderChain chain =
        isAmazonS3
            ? new DefaultAwsRegionProviderChain()
            : new AwsRegionProviderChain(
                new SystemSettingsRegionProvider(),
                new AwsProfileRegionProvider(),
                () -> Region.US_EAST_1);
    try {
      return chain.getRegion().id();
    } catch (SdkClientException e) {
      throw new IllegalArgumentException("no AWS region: set --store-region or AWS_REGION", e);
    }
  }
}
