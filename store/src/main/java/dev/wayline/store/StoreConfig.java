package dev.wayline.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.net.InetAddresses;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.s3.Addressing;
import dev.wayline.store.s3.DirectoryBuckets;
import dev.wayline.store.s3.Encryption;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The location of a store. Invalid values throw {@link IllegalArgumentException}.
 *
 * @param bucket the bucket, or Azure's container
 * @param prefix empty, or a path that ends with a slash
 * @param endpoints the servers over which names are sharded; empty for Amazon S3 or Azure itself
 * @param azureAccount the storage account; null for an S3 store
 */
public record StoreConfig(
    String bucket,
    String prefix,
    List<URI> endpoints,
    String region,
    Encryption encryption,
    Addressing addressing,
    @Nullable String azureAccount) {
  private static final int MAX_PREFIX_BYTES = 256;

  /** Names are sharded by one hexadecimal digit. */
  private static final int MAX_ENDPOINT_COUNT = 16;

  private static final String AZURE_SCHEME = "azure://";
  private static final URI AZURE_URL = URI.create("https://blob.core.windows.net");
  private static final Pattern STORE_URL =
      Pattern.compile("(?:s3://|azure://([^/@:]*)/)([^/@:]*)(?:/(.*?)/?)?");
  private static final Pattern AZURE_ACCOUNT = Pattern.compile("[a-z0-9]{3,24}");
  private static final Pattern BUCKET = Pattern.compile("[a-zA-Z0-9][a-zA-Z0-9._-]{0,254}");
  private static final Pattern REGION = Pattern.compile("[a-zA-Z0-9_-]{1,64}");

  /** Stores and proxies may normalize empty, "." and ".." segments. */
  private static final Pattern PREFIX = Pattern.compile("((?!\\.{1,2}/)[^/\\p{Cntrl}]+/)*");

  public StoreConfig {
    endpoints = List.copyOf(endpoints);
    checkArgument(BUCKET.matcher(bucket).matches(), "invalid bucket name '%s'", bucket);
    checkArgument(
        prefix.getBytes(UTF_8).length <= MAX_PREFIX_BYTES,
        "the store prefix is longer than %s bytes",
        MAX_PREFIX_BYTES);
    checkArgument(
        PREFIX.matcher(prefix).matches(),
        "the store prefix '%s' has a control character or an empty, '.' or '..' segment",
        prefix);
    checkArgument(REGION.matcher(region).matches(), "invalid store region '%s'", region);
    checkArgument(
        endpoints.size() <= MAX_ENDPOINT_COUNT,
        "a store has at most %s endpoints, got %s",
        MAX_ENDPOINT_COUNT,
        endpoints.size());
    endpoints.forEach(StoreConfig::checkEndpoint);
    if (azureAccount != null) {
      checkAzureLocation(azureAccount, bucket, prefix, encryption);
    }
    boolean isDirectory = DirectoryBuckets.isDirectoryBucket(bucket);
    if (isDirectory) {
      var _ = DirectoryBuckets.parseZone(bucket);
      checkArgument(
          endpoints.size() <= 1, "a directory bucket has one endpoint, got %s", endpoints.size());
    }
    boolean needsVirtualHost =
        isDirectory || (endpoints.isEmpty() ? addressing.usesFips() : addressing.usesVirtualHost());
    checkArgument(
        !needsVirtualHost || Addressing.isDnsLabel(bucket),
        "FIPS endpoints and --store-virtual-host need a bucket name of lowercase letters, digits and hyphens, got '%s'",
        bucket);
    checkArgument(
        !needsVirtualHost
            || endpoints.stream().noneMatch(url -> InetAddresses.isUriInetAddress(url.getHost())),
        "--store-virtual-host and directory buckets need an endpoint with a host name, not an IP address");
  }

  private static void checkAzureLocation(
      String account, String container, String prefix, Encryption encryption) {
    checkArgument(
        AZURE_ACCOUNT.matcher(account).matches(),
        "the storage account's name must have 3 to 24 lowercase letters and digits, got '%s'",
        account);
    checkArgument(
        Addressing.isDnsLabel(container) && !container.contains("--"),
        "the container's name must have 3 to 63 lowercase letters, digits and single hyphens, got '%s'",
        container);
    // Azure may change these, after which a listing would not match the prefix.
    checkArgument(
        !prefix.contains("\\") && !prefix.contains("./"),
        "the store prefix '%s' has a backslash or a segment that ends with '.'",
        prefix);
    checkArgument(
        encryption.equals(Encryption.BUCKET_DEFAULT),
        "--store-encryption is for S3; set Azure's encryption on the storage account");
  }

  static boolean isAzureUrl(String storeUrl) {
    return storeUrl.strip().startsWith(AZURE_SCHEME);
  }

  /**
   * Parses {@code s3://bucket/prefix} or {@code azure://account/container/prefix}. Errors omit the
   * URLs, which may contain a password.
   */
  public static StoreConfig parse(String storeUrl, List<String> endpointUrls, String region) {
    Matcher matcher = STORE_URL.matcher(storeUrl.strip());
    checkArgument(
        matcher.matches(),
        "the store URL must have the form s3://bucket[/prefix] or azure://account/container[/prefix]");
    String path = matcher.group(3);
    return new StoreConfig(
        matcher.group(2),
        path == null || path.isEmpty() ? "" : path + "/",
        endpointUrls.stream().map(StoreConfig::parseEndpoint).toList(),
        region.strip(),
        Encryption.BUCKET_DEFAULT,
        Addressing.DEFAULT,
        matcher.group(1));
  }

  StoreConfig withEncryption(Encryption newEncryption) {
    return new StoreConfig(
        bucket, prefix, endpoints, region, newEncryption, addressing, azureAccount);
  }

  StoreConfig withAddressing(Addressing newAddressing) {
    return new StoreConfig(
        bucket, prefix, endpoints, region, encryption, newAddressing, azureAccount);
  }

  /** Returns the location of the prefix's subdirectory {@code name}. */
  public StoreConfig appendDirectory(String name) {
    return new StoreConfig(
        bucket, prefix + name + "/", endpoints, region, encryption, addressing, azureAccount);
  }

  public boolean isDirectoryBucket() {
    return DirectoryBuckets.isDirectoryBucket(bucket);
  }

  /**
   * Returns the flags with which {@link StoreOptions} gives this configuration again, in the same
   * AWS environment.
   */
  public List<String> listFlags() {
    List<String> flags =
        new ArrayList<>(List.of("--store=" + getUrl(), "--store-region=" + region));
    if (!endpoints.isEmpty()) {
      flags.add("--store-endpoint=" + Joiner.on(',').join(endpoints));
    }
    flags.add("--store-virtual-host=" + addressing.usesVirtualHost());
    if (encryption.algorithm() != null) {
      flags.add("--store-encryption=" + encryption.algorithm());
    }
    if (encryption.kmsKeyId() != null) {
      flags.add("--store-kms-key=" + encryption.kmsKeyId());
    }
    return flags;
  }

  public String getUrl() {
    return (azureAccount == null ? "s3://" : AZURE_SCHEME + azureAccount + "/")
        + bucket
        + "/"
        + prefix;
  }

  List<Endpoint> listEndpoints() {
    if (azureAccount == null) {
      return addressing.listEndpoints(bucket, region, endpoints);
    }
    // An account is addressed as an S3 bucket is, and the container follows in the path.
    boolean usesVirtualHost = endpoints.isEmpty() || addressing.usesVirtualHost();
    return (endpoints.isEmpty() ? List.of(AZURE_URL) : endpoints)
        .stream()
            .map(url -> Endpoint.fromUrl(url, azureAccount, usesVirtualHost).appendPath(bucket))
            .toList();
  }

  private static URI parseEndpoint(String url) {
    try {
      return new URI(url.strip());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("a store endpoint is not a URL: " + e.getReason());
    }
  }

  private static void checkEndpoint(URI url) {
    checkArgument(
        ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
            && url.getHost() != null
            && url.getPort() <= 65_535
            && url.getUserInfo() == null
            && url.getPath().length() <= 1
            && url.getQuery() == null
            && url.getFragment() == null,
        "a store endpoint must have the form http[s]://host[:port]");
  }
}
