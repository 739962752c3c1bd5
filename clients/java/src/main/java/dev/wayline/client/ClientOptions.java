package dev.wayline.client;

import dev.wayline.api.CredentialFiles;
import dev.wayline.api.Limits;
import dev.wayline.api.ReloadingValue;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettySslContextChannelCredentials;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The immutable settings of a client. */
public final class ClientOptions {
  /** With the longest wait, a call's retries end 2 minutes before the deduplication window. */
  public static final Duration MAX_CALL_TIMEOUT =
      Duration.ofMillis(Limits.DEDUPLICATION_WINDOW_MILLIS - Limits.MAX_WAIT_MILLIS).dividedBy(2);

  public static final Duration DEFAULT_RESUME_TIMEOUT = Duration.ofMinutes(5);

  private static final Pattern ENDPOINT =
      Pattern.compile("(?:[\\w.-]+|\\[(?<ipv6>[0-9a-fA-F:.]+)]):(?<port>[1-9]\\d{0,4})");

  private static final String DEFAULT_OWNER = readHostName() + ":" + ProcessHandle.current().pid();

  final List<String> endpoints;
  final @Nullable String preferredEndpoint;
  final @Nullable Supplier<String> bearerToken;
  final Supplier<ChannelCredentials> credentials;
  final String owner;
  final @Nullable Consumer<Map<String, String>> traceInjector;
  final Duration callTimeout;
  final Duration resumeTimeout;
  final EventLoops eventLoops;
  final AttemptObserver observer;
  final BootClock clock;
  final @Nullable BiFunction<String, EventLoop, ManagedChannel> channelFactory;
  final boolean connectsToAllEndpoints;
  final boolean assumesProxy;

  private ClientOptions(Builder builder) {
    endpoints = builder.endpoints;
    preferredEndpoint = builder.preferredEndpoint;
    bearerToken = builder.bearerToken;
    credentials = builder.createCredentials();
    owner = builder.owner;
    traceInjector = builder.traceInjector;
    callTimeout = builder.callTimeout;
    resumeTimeout = builder.resumeTimeout;
    eventLoops = builder.eventLoops == null ? EventLoops.getDefault() : builder.eventLoops;
    observer = builder.observer;
    clock = builder.clock;
    channelFactory = builder.channelFactory;
    connectsToAllEndpoints = builder.connectsToAllEndpoints;
    assumesProxy = builder.assumesProxy;
  }

  /** Starts from comma-separated {@code host:port} endpoints. */
  public static Builder newBuilder(String endpoints) {
    return newBuilder(Arrays.asList(endpoints.split(",", -1)));
  }

  /** Starts from {@code host:port} endpoints of one cluster. */
  public static Builder newBuilder(List<String> endpoints) {
    return new Builder(endpoints);
  }

  static Duration checkCallTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_CALL_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "call timeout is %d ms; it must be positive and at most %d ms"
              .formatted(timeout.toMillis(), MAX_CALL_TIMEOUT.toMillis()));
    }
    return timeout;
  }

  /** {@code InetAddress.getLocalHost} would wait for a name server. */
  private static String readHostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException e) {
      return System.getenv()
          .getOrDefault("HOSTNAME", System.getenv().getOrDefault("COMPUTERNAME", "java"));
    }
  }

  private static String checkEndpoint(String endpoint) {
    Matcher matcher = ENDPOINT.matcher(endpoint);
    if (!matcher.matches()
        || Integer.parseInt(matcher.group("port")) > 65_535
        || (matcher.group("ipv6") != null && !NetUtil.isValidIpV6Address(matcher.group("ipv6")))) {
      throw new IllegalArgumentException("endpoint \"" + endpoint + "\" is not a valid host:port");
    }
    try {
      // gRPC applies this check at each connection, where its exception would end no call.
      URI unused = new URI(null, endpoint, null, null, null).parseServerAuthority();
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "endpoint \"%s\" has an invalid host name; use an IP address, or a name without underscores whose last label starts with a letter"
              .formatted(endpoint),
          e);
    }
    return endpoint;
  }

  /** Builds {@link ClientOptions}. It may be changed and used again after {@link #build}. */
  public static final class Builder {
    private final List<String> endpoints;
    private boolean usesTls;
    private List<Path> trustFiles = List.of();
    private List<Path> identityFiles = List.of();
    private @Nullable String preferredEndpoint;
    private @Nullable Supplier<String> bearerToken;
    private String owner = DEFAULT_OWNER;
    private @Nullable Consumer<Map<String, String>> traceInjector;
    private Duration callTimeout = Duration.ofSeconds(30);
    private Duration resumeTimeout = DEFAULT_RESUME_TIMEOUT;
    private @Nullable EventLoops eventLoops;
    private @Nullable BiFunction<String, EventLoop, ManagedChannel> channelFactory;
    private AttemptObserver observer = new AttemptObserver() {};
    private BootClock clock = BootClock.SYSTEM;
    private boolean connectsToAllEndpoints;
    private boolean assumesProxy;

    private Builder(List<String> endpoints) {
      if (endpoints.isEmpty()) {
        throw new IllegalArgumentException("endpoints is empty; give at least one host:port");
      }
      this.endpoints =
          endpoints.stream().map(text -> checkEndpoint(text.strip())).distinct().toList();
    }

    /** Sets the endpoint that gets the calls whenever it is healthy. Default: a random one. */
    public Builder setPreferredEndpoint(String endpoint) {
      if (!endpoints.contains(endpoint)) {
        throw new IllegalArgumentException(
            "preferred endpoint " + endpoint + " is not one of " + endpoints);
      }
      preferredEndpoint = endpoint;
      return this;
    }

    /**
     * Keeps a connection to every endpoint, and calls owners directly. Default: only while the
     * client is busy.
     */
    public Builder connectToAllEndpoints() {
      connectsToAllEndpoints = true;
      return this;
    }

    /** Reports outcomes as through a proxy, for one that repeats requests but is undetectable. */
    public Builder assumeProxy() {
      assumesProxy = true;
      return this;
    }

    /** Sets the bearer token. A byte order mark and surrounding whitespace are ignored. */
    public Builder setBearerToken(String token) {
      String parsed = parseBearerToken(token, "bearer token");
      bearerToken = () -> parsed;
      return this;
    }

    /** Reads the bearer token from a file. A changed file applies to later streams. */
    public Builder setBearerTokenFile(Path file) throws IOException {
      bearerToken =
          new ReloadingValue<>(
              List.of(file),
              () -> parseBearerToken(CredentialFiles.readText(file), "the bearer token in " + file),
              Builder::logReloadFailure);
      return this;
    }

    private static String parseBearerToken(String token, String name) {
      String stripped = token.replace("\uFEFF", "").strip();
      if (!stripped.matches("\\p{Graph}+")) {
        throw new IllegalArgumentException(
            name + " must be non-empty printable ASCII without spaces");
      }
      return stripped;
    }

    /** Enables TLS, by default with the JVM's trusted certificates. */
    public Builder enableTls() {
      usesTls = true;
      return this;
    }

    /** Enables TLS and trusts only the certificates in a PEM file. */
    public Builder setTrustedCertificates(Path certificates) throws IOException {
      trustFiles = checkExistence(certificates);
      return enableTls();
    }

    /** Enables mutual TLS with a PEM certificate chain and an unencrypted PKCS #8 PEM key. */
    public Builder setClientCertificate(Path certificateChain, Path privateKey) throws IOException {
      identityFiles = checkExistence(certificateChain, privateKey);
      return enableTls();
    }

    /** Sets the label shown as the owner of this client's leases. Default: {@code <host>:<pid>}. */
    public Builder setOwner(String owner) {
      this.owner = owner;
      return this;
    }

    /**
     * Sets a function that puts the calling thread's trace context into a map. New messages and
     * follow-ups get it as attributes, except in an enqueue with the caller's request ID, whose
     * repeats must be equal. A follow-up gets its task's context if the current one is of another
     * trace.
     */
    public Builder setTraceInjector(Consumer<Map<String, String>> injector) {
      traceInjector = injector;
      return this;
    }

    /** Sets how long a call and its retries may take beyond its wait. Default: 30 seconds. */
    public Builder setCallTimeout(Duration timeout) {
      callTimeout = checkCallTimeout(timeout);
      return this;
    }

    /**
     * Sets how long a suspended {@link Grant} waits for a renewal, and how much longer than the
     * call timeout its calls are retried. Zero ends a grant when it lapses. Default: 5 minutes.
     */
    public Builder setResumeTimeout(Duration timeout) {
      resumeTimeout = Duration.ofMillis(Durations.toDelayMillis("resume timeout", timeout));
      return this;
    }

    /** Sets the I/O threads. Default: at most four threads that the whole process shares. */
    public Builder setEventLoops(EventLoops eventLoops) {
      this.eventLoops = eventLoops;
      return this;
    }

    public Builder setAttemptObserver(AttemptObserver observer) {
      this.observer = observer;
      return this;
    }

    Builder setClock(BootClock clock) {
      this.clock = clock;
      return this;
    }

    /**
     * Replaces the transport to each {@code host:port}. The TLS and token settings then do not
     * apply, and outcomes are reported as through a proxy.
     */
    public Builder setChannelFactory(BiFunction<String, EventLoop, ManagedChannel> factory) {
      channelFactory = factory;
      return this;
    }

    public ClientOptions build() {
      return new ClientOptions(this);
    }

    /** Keeps symbolic links, because Kubernetes replaces a secret by changing one. */
    private static List<Path> checkExistence(Path... files) throws IOException {
      for (Path file : files) {
        file.getFileSystem().provider().checkAccess(file);
      }
      return List.of(files);
    }

    private static void logReloadFailure(Exception failure) {
      System.getLogger(ClientOptions.class.getName())
          .log(System.Logger.Level.WARNING, "Keeping the previous credentials", failure);
    }

    private static ChannelCredentials loadTls(List<Path> trust, List<Path> identity)
        throws IOException {
      SslContextBuilder tls = GrpcSslContexts.forClient();
      if (!trust.isEmpty()) {
        try {
          tls.trustManager(CredentialFiles.readPem(trust.get(0)));
        } catch (IllegalArgumentException e) {
          throw new IOException(trust.get(0) + " has no valid PEM certificate: " + e.getCause(), e);
        }
      }
      if (!identity.isEmpty()) {
        ClientIdentity.loadIdentity(tls, identity.get(0), identity.get(1));
      }
      return NettySslContextChannelCredentials.create(tls.build());
    }

    /** Every connection with these options shares one TLS context, until its files change. */
    private Supplier<ChannelCredentials> createCredentials() {
      if (!usesTls) {
        return InsecureChannelCredentials::create;
      }
      List<Path> trust = trustFiles;
      List<Path> identity = identityFiles;
      try {
        return new ReloadingValue<>(
            Stream.concat(trust.stream(), identity.stream()).toList(),
            () -> loadTls(trust, identity),
            Builder::logReloadFailure);
      } catch (IOException e) {
        throw new IllegalArgumentException("the TLS settings are invalid: " + e.getMessage(), e);
      }
    }
  }
}
