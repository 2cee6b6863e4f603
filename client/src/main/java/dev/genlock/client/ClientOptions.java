package dev.genlock.client;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.ClientCredentials;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link GenlockClient}.
 *
 * @param zone the zone whose store nodes reads prefer, or null for none
 * @param readTimeout the deadline of a read, hedges and retries included
 * @param writeTimeout the deadline of a write, which must outlast a failover
 * @param requestTimeout the deadline of connecting, opening, an administrative call or a scan page
 * @param maxReadsInFlight the number of unfinished read calls above which reads are OVERLOADED
 * @param credentials null for a cluster without TLS
 */
public record ClientOptions(
    @Nullable String zone,
    Duration readTimeout,
    Duration writeTimeout,
    Duration requestTimeout,
    int maxReadsInFlight,
    @Nullable ClientCredentials credentials) {
  public static final ClientOptions DEFAULT =
      new ClientOptions(
          null,
          Duration.ofSeconds(2),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30),
          16_384,
          null);

  public ClientOptions {
    checkTimeout("readTimeout", readTimeout);
    checkTimeout("writeTimeout", writeTimeout);
    checkTimeout("requestTimeout", requestTimeout);
    if (maxReadsInFlight < 1) {
      throw GenlockException.invalidArgument(
          "maxReadsInFlight must be positive, but is " + maxReadsInFlight);
    }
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

  public ClientOptions withZone(@Nullable String newZone) {
    return new ClientOptions(
        newZone, readTimeout, writeTimeout, requestTimeout, maxReadsInFlight, credentials);
  }

  public ClientOptions withReadTimeout(Duration timeout) {
    return new ClientOptions(
        zone, timeout, writeTimeout, requestTimeout, maxReadsInFlight, credentials);
  }

  public ClientOptions withWriteTimeout(Duration timeout) {
    return new ClientOptions(
        zone, readTimeout, timeout, requestTimeout, maxReadsInFlight, credentials);
  }

  public ClientOptions withRequestTimeout(Duration timeout) {
    return new ClientOptions(
        zone, readTimeout, writeTimeout, timeout, maxReadsInFlight, credentials);
  }

  public ClientOptions withMaxReadsInFlight(int callCount) {
    return new ClientOptions(
        zone, readTimeout, writeTimeout, requestTimeout, callCount, credentials);
  }

  public ClientOptions withCredentials(@Nullable ClientCredentials newCredentials) {
    return new ClientOptions(
        zone, readTimeout, writeTimeout, requestTimeout, maxReadsInFlight, newCredentials);
  }
}
