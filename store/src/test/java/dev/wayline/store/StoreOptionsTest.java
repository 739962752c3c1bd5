package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.store.http.Endpoint;
import dev.wayline.store.s3.Addressing;
import dev.wayline.store.s3.Encryption;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/** Parses options into endpoints. It opens no connection. */
@Isolated
final class StoreOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "s3://b-1, ''",
    "s3://b-1/, ''",
    "s3://b-1/a/b, a/b/",
    "s3://b-1/a b?/, a b?/",
    "'s3://b-1/a\r\n', a/"
  })
  void parsesThePrefix(String url, String expectedPrefix) {
    assertThat(parseOptions("--store", url, "--store-region", "eu-west-1"))
        .isEqualTo(
            new StoreConfig(
                "b-1",
                expectedPrefix,
                List.of(),
                "eu-west-1",
                Encryption.BUCKET_DEFAULT,
                Addressing.DEFAULT,
                null));
  }

  @ParameterizedTest
  @CsvSource({
    "data, eu-west-1, data.s3.eu-west-1.amazonaws.com, /key",
    "data, cn-north-1, data.s3.cn-north-1.amazonaws.com.cn, /key",
    "my.data, us-east-1, s3.us-east-1.amazonaws.com, /my.data/key"
  })
  void addressesAmazonS3(String bucket, String region, String expectedHost, String expectedPath) {
    Endpoint endpoint =
        parseOptions("--store=s3://" + bucket, "--store-region=" + region)
            .listEndpoints()
            .getFirst();

    assertThat(endpoint.usesTls()).isTrue();
    assertThat(endpoint.hostHeader()).isEqualTo(expectedHost);
    assertThat(endpoint.getPath("key")).isEqualTo(expectedPath);
  }

  /** The SDK reads these properties, then the variables of the same name, and then the profile. */
  @ParameterizedTest
  @CsvSource({
    "true, false, data.s3-fips.us-east-1.amazonaws.com",
    "false, true, data.s3.dualstack.us-east-1.amazonaws.com",
    "true, true, data.s3-fips.dualstack.us-east-1.amazonaws.com"
  })
  void honoursTheFipsAndDualStackSettings(
      String usesFips, String usesDualStack, String expectedHost) {
    System.setProperty("aws.useFipsEndpoint", usesFips);
    System.setProperty("aws.useDualstackEndpoint", usesDualStack);
    try {
      assertThat(parseOptions("--store=s3://data", "--store-region=us-east-1").listEndpoints())
          .containsExactly(new Endpoint(true, expectedHost, 443, expectedHost, ""));
    } finally {
      System.clearProperty("aws.useFipsEndpoint");
      System.clearProperty("aws.useDualstackEndpoint");
    }
  }

  @Test
  void addressesACustomEndpointAsAVirtualHost() {
    StoreConfig config =
        parseOptions(
            "--store=s3://data", "--store-endpoint=http://a.invalid:9000", "--store-virtual-host");

    assertThat(config.listEndpoints())
        .containsExactly(new Endpoint(false, "data.a.invalid", 9000, "data.a.invalid:9000", ""));
  }

  @Test
  void addressesCustomEndpointsInPathStyle() {
    StoreConfig config =
        parseOptions(
            "--store=s3://data", "--store-endpoint=https://a.invalid:443/, http://[::1]:9000");

    assertThat(config.listEndpoints())
        .containsExactly(
            new Endpoint(true, "a.invalid", 443, "a.invalid", "/data"),
            new Endpoint(false, "::1", 9000, "[::1]:9000", "/data"));
  }

  @ParameterizedTest
  @CsvSource({
    "--store-region=eu-west-1, Missing required option",
    "--store=s3://data --store-region=a --store-encryption=des, AES256 or aws:kms",
    "--store=s3://data --store-region=a --store-kms-key=id, --store-encryption aws:kms",
    "--store=s3://a.b --store-endpoint=http://a.invalid --store-virtual-host, lowercase letters",
    "--store=s3://data --store-endpoint=http://[::1] --store-virtual-host, not an IP address",
    "--store=azure://account, azure://account/container[/prefix]",
    "--store=azure://key:password@account/data, azure://account/container[/prefix]",
    "--store=azure://my.account/data, storage account's name",
    "--store=azure://account/Data, container's name",
    "--store=azure://account/data/v1., ends with",
    "--store=azure://account/data --store-encryption=AES256, is for S3",
    "--store=s3://data--x-s3 --store-region=a, BASE--ZONE--x-s3",
    "--store=s3://data--use1-az4--x-s3 --store-endpoint=http://127.0.0.1, not an IP address",
    "'--store=s3://data--use1-az4--x-s3 --store-endpoint=http://a.invalid,http://b.invalid', one endpoint",
    "--store=data, s3://bucket[/prefix]",
    "--store=s3://key:password@data, s3://bucket[/prefix]",
    "--store=s3://, invalid bucket name",
    "--store=s3://data/a//b, segment",
    "--store=s3://data/../b, segment",
    "--store=s3://data --store-region=a/b, invalid store region",
    "--store=s3://data --store-endpoint=localhost:9000, http[s]://host[:port]",
    "--store=s3://data --store-endpoint=http://host:99999, http[s]://host[:port]",
    "--store=s3://data --store-endpoint=http://host/bucket, http[s]://host[:port]",
    "--store=s3://data --store-endpoint=http://key:password@host, http[s]://host[:port]",
    "--store=s3://data --store-endpoint=http://key:password^@host, not a URL",
    "--store=s3://data --store-endpoint=, http[s]://host[:port]",
    "'--store=s3://data --store-endpoint=,', http[s]://host[:port]"
  })
  void rejectsInvalidOptions(String arguments, String expectedMessage) {
    assertThatThrownBy(() -> parseOptions(arguments.split(" ", -1)))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("password");
  }

  @ParameterizedTest
  @CsvSource({
    "'', http://all, false, '', [http://all]",
    "http://s3, http://all, false, '', [http://s3]",
    "http://s3, http://all, true, '', []",
    "http://s3, http://all, false, --store-endpoint=http://flag, [http://flag]"
  })
  void awsVariablesApplyWithoutAnEndpointOption(
      String s3Url, String generalUrl, String isIgnored, String option, String expectedEndpoints) {
    Map<String, String> environment =
        Map.of(
            "AWS_ENDPOINT_URL_S3",
            s3Url,
            "AWS_ENDPOINT_URL",
            generalUrl,
            "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS",
            isIgnored);
    String[] arguments =
        ("--store=s3://data --store-region=eu-west-1 " + option).strip().split(" ", -1);

    assertThat(parseOptions(environment, arguments).endpoints()).hasToString(expectedEndpoints);
  }

  @ParameterizedTest
  @CsvSource({
    "'', account.blob.core.windows.net, /data/key",
    "--store-endpoint=http://127.0.0.1:10000, 127.0.0.1:10000, /account/data/key",
    "--store-endpoint=https://blob.invalid --store-virtual-host, account.blob.invalid, /data/key"
  })
  void addressesAzureWithoutAwsSettings(String options, String expectedHost, String expectedPath) {
    StoreConfig config =
        parseOptions(
            Map.of("AWS_ENDPOINT_URL", "http://s3.invalid"),
            ("--store=azure://account/data/a/b " + options).strip().split(" ", -1));

    assertThat(config.getUrl()).isEqualTo("azure://account/data/a/b/");
    assertThat(config.listEndpoints())
        .singleElement()
        .extracting(Endpoint::hostHeader, endpoint -> endpoint.getPath("key"))
        .containsExactly(expectedHost, expectedPath);
  }

  @ParameterizedTest
  @CsvSource({
    "data--use1-az4--x-s3, us-east-1, false, false",
    "a--b--usw2-az1--x-s3, us-west-2, true, false",
    "data--use1-az4--x-s3, us-east-1, false, true",
    "data--use1-az4--x-s3, us-east-1, true, true",
    "data--usw2-lax1-az1--x-s3, us-west-2, false, false"
  })
  void addressesADirectoryBucketAsTheSdkDoes(
      String bucket, String region, boolean usesFips, boolean usesDualStack) {
    URI expected =
        S3EndpointProvider.defaultProvider()
            .resolveEndpoint(
                parameters ->
                    parameters
                        .bucket(bucket)
                        .region(Region.of(region))
                        .useFips(usesFips)
                        .useDualStack(usesDualStack))
            .join()
            .endpointUrl()
            .toUri();

    assertThat(
            StoreConfig.parse("s3://" + bucket, List.of(), region)
                .withAddressing(new Addressing(usesFips, usesDualStack, false))
                .listEndpoints())
        .containsExactly(
            new Endpoint(true, expected.getHost(), 443, expected.getHost(), expected.getPath()));
  }

  @Test
  void secondStoreInheritsSettingsOnlyFromTheSameService() {
    StoreOptions options =
        CommandLine.populateCommand(
                new TestCommand(),
                "--store=s3://data",
                "--store-endpoint=http://a.invalid",
                "--store-encryption=AES256")
            .options;

    assertThat(options.toConfig("s3://other", null, null).listEndpoints().getFirst().host())
        .isEqualTo("a.invalid");
    assertThat(
            options.toConfig("azure://account/other", null, null).listEndpoints().getFirst().host())
        .isEqualTo("account.blob.core.windows.net");
  }

  private static StoreConfig parseOptions(String... arguments) {
    return parseOptions(Map.of(), arguments);
  }

  private static StoreConfig parseOptions(Map<String, String> environment, String... arguments) {
    return CommandLine.populateCommand(new TestCommand(), arguments).options.toConfig(environment);
  }

  @CommandLine.Command
  static final class TestCommand {
    @CommandLine.Mixin StoreOptions options;
  }
}
