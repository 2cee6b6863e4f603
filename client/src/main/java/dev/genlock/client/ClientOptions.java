package dev.genlock.client;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.ClientCredentials;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link GenlockClient}. Immutable. */
public final class ClientOptions {
  public static final ClientOptions DEFAULT = builder().build();

  private final @Nullable String zone;
  private final Duration readTimeout;
  private final Duration writeTimeout;
  private final Duration requestTimeout;
  private final int maxReadsInFlight;
  private final @Nullable ClientCredentials credentials;

  private ClientOptions(Builder builder) {
    zone = builder.zone;
    readTimeout = builder.readTimeout;
    writeTimeout = builder.writeTimeout;
    requestTimeout = builder.requestTimeout;
    maxReadsInFlight = builder.maxReadsInFlight;
    credentials = builder.credentials;
    checkTimeout("readTimeout", readTimeout);
    checkTimeout("writeTimeout", writeTimeout);
    checkTimeout("requestTimeout", requestTimeout);
    if (maxReadsInFlight < 1) {
      throw GenlockException.invalidArgument(
          "maxReadsInFlight must be positive, but is " + maxReadsInFlight);
    }
  }

  /** Returns a builder that holds the defaults. */
  public static Builder builder() {
    return new Builder();
  }

  public Builder toBuilder() {
    return builder()
        .setZone(zone)
        .setReadTimeout(readTimeout)
        .setWriteTimeout(writeTimeout)
        .setRequestTimeout(requestTimeout)
        .setMaxReadsInFlight(maxReadsInFlight)
        .setCredentials(credentials);
  }

  /**
   * Returns the defaults with the zone in {@code GENLOCK_ZONE}, if any, and the credentials of
   * {@link ClientCredentials#fromEnvironment}.
   */
  public static ClientOptions fromEnvironment() {
    String zone = System.getenv("GENLOCK_ZONE");
    return DEFAULT
        .withZone(zone == null || zone.isEmpty() ? null : zone)
        .withCredentials(ClientCredentials.fromEnvironment(System.getenv()));
  }

  private static void checkTimeout(String name, Duration timeout) {
    if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(Duration.ofDays(1)) > 0) {
      throw GenlockException.invalidArgument(
          name + " must be from 1 ms to 1 day, but is " + timeout);
    }
  }

  /** The zone whose store nodes reads prefer, or null for none. */
  public @Nullable String zone() {
    return zone;
  }

  /** The deadline of a read, hedges and retries included. */
  public Duration readTimeout() {
    return readTimeout;
  }

  /** The deadline of a write, which must outlast a failover. */
  public Duration writeTimeout() {
    return writeTimeout;
  }

  /** The deadline of connecting, opening, an administrative call or a scan page. */
  public Duration requestTimeout() {
    return requestTimeout;
  }

  /** The number of unfinished read calls above which reads are OVERLOADED. */
  public int maxReadsInFlight() {
    return maxReadsInFlight;
  }

  /** Null for a cluster without TLS. */
  public @Nullable ClientCredentials credentials() {
    return credentials;
  }

  public ClientOptions withZone(@Nullable String zone) {
    return toBuilder().setZone(zone).build();
  }

  public ClientOptions withReadTimeout(Duration readTimeout) {
    return toBuilder().setReadTimeout(readTimeout).build();
  }

  public ClientOptions withWriteTimeout(Duration writeTimeout) {
    return toBuilder().setWriteTimeout(writeTimeout).build();
  }

  public ClientOptions withRequestTimeout(Duration requestTimeout) {
    return toBuilder().setRequestTimeout(requestTimeout).build();
  }

  public ClientOptions withMaxReadsInFlight(int maxReadsInFlight) {
    return toBuilder().setMaxReadsInFlight(maxReadsInFlight).build();
  }

  public ClientOptions withCredentials(@Nullable ClientCredentials credentials) {
    return toBuilder().setCredentials(credentials).build();
  }

  /** Collects settings, which {@link #build} validates. Not thread-safe. */
  public static final class Builder {
    private @Nullable String zone;
    private Duration readTimeout = Duration.ofSeconds(2);
    private Duration writeTimeout = Duration.ofSeconds(30);
    private Duration requestTimeout = Duration.ofSeconds(30);
    private int maxReadsInFlight = 16_384;
    private @Nullable ClientCredentials credentials;

    private Builder() {}

    public Builder setZone(@Nullable String zone) {
      this.zone = zone;
      return this;
    }

    public Builder setReadTimeout(Duration readTimeout) {
      this.readTimeout = readTimeout;
      return this;
    }

    public Builder setWriteTimeout(Duration writeTimeout) {
      this.writeTimeout = writeTimeout;
      return this;
    }

    public Builder setRequestTimeout(Duration requestTimeout) {
      this.requestTimeout = requestTimeout;
      return this;
    }

    public Builder setMaxReadsInFlight(int maxReadsInFlight) {
      this.maxReadsInFlight = maxReadsInFlight;
      return this;
    }

    public Builder setCredentials(@Nullable ClientCredentials credentials) {
      this.credentials = credentials;
      return this;
    }

    public ClientOptions build() {
      return new ClientOptions(this);
    }
  }
}
