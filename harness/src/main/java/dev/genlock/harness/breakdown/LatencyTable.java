package dev.genlock.harness.breakdown;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.genlock.client.ReadTiming;
import dev.genlock.core.image.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Successful reads in buckets by latency. Each bucket has the sums of its reads' parts, and their
 * counts by store and by client machine. Tables can be added, so the slowest 1% are those of all
 * workers together. Not thread-safe.
 */
public final class LatencyTable {
  private static final int BUCKETS_PER_DOUBLING = 8;
  private static final int BUCKET_COUNT = 25 * BUCKETS_PER_DOUBLING;

  /** The read count, and then the nanoseconds of each part in the order of {@link Parts}. */
  private static final int COLUMN_COUNT = 7;

  private final long[] cells = new long[BUCKET_COUNT * COLUMN_COUNT];
  private final Map<Address, long[]> countsByStore = new HashMap<>();
  private final Map<String, long[]> countsByClient = new HashMap<>();

  /**
   * The mean parts of some reads, in milliseconds.
   *
   * @param schedule from the scheduled time until the generator started the read
   * @param completion from the arrival of the last reply until the values were checked
   */
  public record Parts(
      double schedule,
      double clientQueue,
      double earlierAttempts,
      double network,
      double store,
      double completion) {
    public double computeTotal() {
      return schedule + clientQueue + earlierAttempts + network + store + completion;
    }
  }

  /** A machine's fractions of the slowest reads and of all reads. */
  record Share(String name, double slowFraction, double totalFraction) {}

  /** The serialized form. Each map holds the nonzero entries of an array. */
  public record Encoded(
      Map<Integer, Long> cells,
      Map<String, Map<Integer, Long>> stores,
      Map<String, Map<Integer, Long>> clients) {}

  public void recordRead(long latencyNanos, long scheduleNanos, ReadTiming timing) {
    int bucket = computeBucket(latencyNanos / 1000);
    int index = bucket * COLUMN_COUNT;
    long queueNanos = timing.getQueueNanos();
    long earlierNanos = timing.getEarlierAttemptNanos();
    long networkNanos = timing.getNetworkNanos();
    long storeNanos = timing.getStoreNanos();
    cells[index]++;
    cells[index + 1] += scheduleNanos;
    cells[index + 2] += queueNanos;
    cells[index + 3] += earlierNanos;
    cells[index + 4] += networkNanos;
    cells[index + 5] += storeNanos;
    cells[index + 6] +=
        latencyNanos - scheduleNanos - queueNanos - earlierNanos - networkNanos - storeNanos;
    Address store = timing.findSlowestStore();
    if (store != null) {
      getCounts(countsByStore, store)[bucket]++;
    }
  }

  /** Attributes all reads of this table to one client machine. */
  public void assignClient(String name) {
    countsByClient.clear();
    Arrays.setAll(getCounts(countsByClient, name), this::getCount);
  }

  public void add(LatencyTable other) {
    addArray(cells, other.cells);
    other.countsByStore.forEach((key, counts) -> addArray(getCounts(countsByStore, key), counts));
    other.countsByClient.forEach((key, counts) -> addArray(getCounts(countsByClient, key), counts));
  }

  long countReads() {
    long count = 0;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      count += getCount(bucket);
    }
    return count;
  }

  /** Returns the mean of the reads whose rank by latency lies between two fractions. */
  Parts computeMeanParts(double fromFraction, double toFraction) {
    double[] weights = computeWeights(fromFraction, toFraction);
    double[] sums = new double[COLUMN_COUNT];
    for (int index = 0; index < cells.length; index++) {
      sums[index % COLUMN_COUNT] += cells[index] * weights[index / COLUMN_COUNT];
    }
    double scale = 1e-6 / sums[0];
    return new Parts(
        sums[1] * scale,
        sums[2] * scale,
        sums[3] * scale,
        sums[4] * scale,
        sums[5] * scale,
        sums[6] * scale);
  }

  List<Share> computeStoreShares(double slowFraction) {
    return computeShares(countsByStore, slowFraction);
  }

  List<Share> computeClientShares(double slowFraction) {
    return computeShares(countsByClient, slowFraction);
  }

  private List<Share> computeShares(Map<?, long[]> countsByName, double slowFraction) {
    double[] weights = computeWeights(1 - slowFraction, 1);
    double readCount = (double) countReads();
    List<Share> shares = new ArrayList<>();
    countsByName.forEach(
        (name, counts) -> {
          double slowCount = 0;
          for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            slowCount += counts[bucket] * weights[bucket];
          }
          shares.add(
              new Share(
                  name.toString(),
                  slowCount / (readCount * slowFraction),
                  Arrays.stream(counts).sum() / readCount));
        });
    return shares;
  }

  /** Returns the fraction of each bucket whose rank lies between two fractions of all reads. */
  private double[] computeWeights(double fromFraction, double toFraction) {
    double readCount = (double) countReads();
    double[] weights = new double[BUCKET_COUNT];
    double rank = 0;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      long count = getCount(bucket);
      double overlap =
          Math.min(rank + count, toFraction * readCount) - Math.max(rank, fromFraction * readCount);
      weights[bucket] = overlap > 0 ? overlap / count : 0;
      rank += count;
    }
    return weights;
  }

  private long getCount(int bucket) {
    return cells[bucket * COLUMN_COUNT];
  }

  private static int computeBucket(long micros) {
    if (micros < BUCKETS_PER_DOUBLING) {
      return (int) Math.max(0, micros);
    }
    int shift = Long.numberOfLeadingZeros(BUCKETS_PER_DOUBLING) - Long.numberOfLeadingZeros(micros);
    return Math.min(BUCKET_COUNT - 1, shift * BUCKETS_PER_DOUBLING + (int) (micros >> shift));
  }

  @JsonValue
  public Encoded encode() {
    return new Encoded(
        encodeArray(cells), encodeCounts(countsByStore), encodeCounts(countsByClient));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static LatencyTable decode(Encoded encoded) {
    LatencyTable table = new LatencyTable();
    decodeArray(encoded.cells, table.cells);
    encoded.stores.forEach(
        (name, counts) -> decodeArray(counts, getCounts(table.countsByStore, Address.parse(name))));
    encoded.clients.forEach(
        (name, counts) -> decodeArray(counts, getCounts(table.countsByClient, name)));
    return table;
  }

  private static <K> long[] getCounts(Map<K, long[]> countsByName, K name) {
    return countsByName.computeIfAbsent(name, _ -> new long[BUCKET_COUNT]);
  }

  private static void addArray(long[] sums, long[] values) {
    Arrays.setAll(sums, index -> sums[index] + values[index]);
  }

  private static Map<String, Map<Integer, Long>> encodeCounts(Map<?, long[]> countsByName) {
    Map<String, Map<Integer, Long>> encoded = new TreeMap<>();
    countsByName.forEach((name, counts) -> encoded.put(name.toString(), encodeArray(counts)));
    return encoded;
  }

  private static Map<Integer, Long> encodeArray(long[] values) {
    Map<Integer, Long> entries = new TreeMap<>();
    for (int index = 0; index < values.length; index++) {
      if (values[index] != 0) {
        entries.put(index, values[index]);
      }
    }
    return entries;
  }

  private static void decodeArray(Map<Integer, Long> entries, long[] values) {
    entries.forEach((index, value) -> values[index] = value);
  }
}
