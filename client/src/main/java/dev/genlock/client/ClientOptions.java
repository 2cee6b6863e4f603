package dev.genlock.client;

import dev.genlock.core.error.GenlockException;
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
 */
public record ClientOptions(
    @Nullable String zone,
    Duration readTimeout,
    Duration writeTimeout,
    Duration requestTimeout,
    int maxReadsInFlight) {
  public static final ClientOptions DEFAULT =
      new ClientOptions(
          null, Duration.ofSeconds(2), Duration.ofSeconds(30), Duration.ofSeconds(30), 16_384);

  public ClientOptions {
    checkTimeout("readTimeout", readTimeout);
    checkTimeout("writeTimeout", writeTimeout);
    checkTimeout("requestTimeout", requestTimeout);
    if (maxReadsInFlight < 1) {
      throw GenlockException.invalidArgument(
          "maxReadsInFlight must be positive, but is " + maxReadsInFlight);
    }
  }

  private static void checkTimeout(String name, Duration timeout) {
    if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(Duration.ofDays(1)) > 0) {
      throw GenlockException.invalidArgument(
          name + " must be from 1 ms to 1 day, but is " + timeout);
    }
  }

  public ClientOptions withZone(@Nullable String newZone) {
    return new ClientOptions(newZone, readTimeout, writeTimeout, requestTimeout, maxReadsInFlight);
  }

  public ClientOptions withReadTimeout(Duration timeout) {
    return new ClientOptions(zone, timeout, writeTimeout, requestTimeout, maxReadsInFlight);
  }

  public ClientOptions withWriteTimeout(Duration timeout) {
    return new ClientOptions(zone, readTimeout, timeout, requestTimeout, maxReadsInFlight);
  }

  public ClientOptions withRequestTimeout(Duration timeout) {
    return new ClientOptions(zone, readTimeout, writeTimeout, timeout, maxReadsInFlight);
  }

  public ClientOptions withMaxReadsInFlight(int callCount) {
    return new ClientOptions(zone, readTimeout, writeTimeout, requestTimeout, callCount);
  }
}
