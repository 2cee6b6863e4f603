package dev.genlock.harness.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The outcomes and latencies of a set of calls. A failed call counts as infinite latency. Not
 * thread-safe.
 */
public final class CallStatistics {
  private static final long MAX_LATENCY_MICROS = 120_000_000;

  /** Percentiles are rounded up by at most 0.8%, and a window takes about 400 bytes in a file. */
  private static final int SIGNIFICANT_DIGITS = 2;

  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Histogram latencyMicros = new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
  private final SortedMap<String, Long> failureCounts = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();
  private long wrongAnswerCount;

  /** The serialized form, with the compressed histogram in Base64. */
  public record Encoded(
      String latencyMicros,
      Map<String, Long> failureCounts,
      long wrongAnswerCount,
      List<String> examples) {}

  public static CallStatistics sum(Collection<CallStatistics> parts) {
    CallStatistics total = new CallStatistics();
    parts.forEach(total::add);
    return total;
  }

  void recordSuccess(long latencyNanos) {
    latencyMicros.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_LATENCY_MICROS));
  }

  void recordFailures(String cause, long count, String message) {
    if (failureCounts.merge(cause, count, Long::sum) == count) {
      addExample(cause + ": " + message);
    }
  }

  void recordWrongAnswer(String description) {
    wrongAnswerCount++;
    addExample("WRONG ANSWER: " + description);
  }

  public void add(CallStatistics other) {
    latencyMicros.add(other.latencyMicros);
    other.failureCounts.forEach((cause, count) -> failureCounts.merge(cause, count, Long::sum));
    wrongAnswerCount += other.wrongAnswerCount;
    other.examples.forEach(this::addExample);
  }

  public long getSuccessCount() {
    return latencyMicros.getTotalCount();
  }

  /** Returns the calls that succeeded within {@code limit} of their scheduled time. */
  public long getSuccessCountWithin(Duration limit) {
    return latencyMicros.getCountBetweenValues(0, limit.toNanos() / 1000);
  }

  public long getFailureCount() {
    return failureCounts.values().stream().mapToLong(count -> count).sum();
  }

  /** Returns the number of failed calls by cause, which is usually an error code. */
  public Map<String, Long> getFailureCounts() {
    return Collections.unmodifiableMap(failureCounts);
  }

  /** Returns the number of wrong vectors. */
  public long getWrongAnswerCount() {
    return wrongAnswerCount;
  }

  /** Returns descriptions of a few failures and wrong answers. */
  public List<String> getExamples() {
    return Collections.unmodifiableList(examples);
  }

  /** Returns 1 if there was no call. */
  public double getSuccessFraction() {
    long callCount = getSuccessCount() + getFailureCount();
    return callCount == 0 ? 1 : (double) getSuccessCount() / callCount;
  }

  /** Returns a percentile over all calls: infinity if it falls among the failed ones. */
  public double getPercentileMillis(double percentile) {
    double percentileOfSuccesses = percentile / getSuccessFraction();
    return percentileOfSuccesses > 100
        ? Double.POSITIVE_INFINITY
        : getSuccessPercentileMillis(percentileOfSuccesses);
  }

  /** Returns a percentile over the successful calls only. */
  public double getSuccessPercentileMillis(double percentile) {
    return latencyMicros.getValueAtPercentile(percentile) / 1000.0;
  }

  @JsonValue
  public Encoded encode() {
    ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
    int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
    String histogram = Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    return new Encoded(histogram, failureCounts, wrongAnswerCount, examples);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static CallStatistics decode(Encoded encoded) throws DataFormatException {
    CallStatistics statistics = new CallStatistics();
    ByteBuffer histogram = ByteBuffer.wrap(Base64.getDecoder().decode(encoded.latencyMicros()));
    statistics.latencyMicros.add(Histogram.decodeFromCompressedByteBuffer(histogram, 0));
    statistics.failureCounts.putAll(encoded.failureCounts());
    statistics.wrongAnswerCount = encoded.wrongAnswerCount();
    encoded.examples().forEach(statistics::addExample);
    return statistics;
  }

  /** Keeps a wrong answer in preference to a failure. */
  private void addExample(String example) {
    if (!examples.contains(example)) {
      examples.add(example.startsWith("WRONG") ? 0 : examples.size(), example);
    }
    if (examples.size() > MAX_EXAMPLE_COUNT) {
      examples.removeLast();
    }
  }
}
