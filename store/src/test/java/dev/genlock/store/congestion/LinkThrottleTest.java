package dev.genlock.store.congestion;

import static dev.genlock.store.congestion.LinkThrottle.NO_REPLY_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.genlock.store.congestion.LinkThrottle.EntryLimit;
import dev.genlock.store.congestion.LinkThrottle.ReplyLimit;
import dev.genlock.store.congestion.LinkThrottle.Sample;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are in ms and rates in kB/s. An empty delay is no sample, and an empty rate no limit. */
class LinkThrottleTest {
  private static final long MILLIS = 1_000_000;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                         | fraction | since cut | delay | sample age | replies | filled | expected
          idle link doubles it           | 0.25     | 9000      | 1     | 0          | 0       | true   | 0.5
          never above the whole          | 0.75     | 9000      | 1     | 0          | 0       | true   | 1
          unused limit stays             | 0.25     | 9000      | 1     | 0          | 0       | false  | 0.25
          unused small limit recovers    | 0.01     | 9000      | 1     | 0          | 0       | false  | 0.02
          slow growth after a cut        | 0.25     | 1000      | 1     | 0          | 0       | true   | 0.26
          slow growth on a busy link     | 0.25     | 9000      | 60    | 0          | 0       | true   | 0.26
          congestion cuts it             | 0.5      | 9000      | 400   | 0          | 0       | true   | 0.225
          one cut is at most to a fourth | 0.5      | 9000      | 8000  | 0          | 0       | true   | 0.125
          never below the minimum        | 0.01     | 9000      | 400   | 0          | 0       | true   | 0.0078125
          one cut per round trip         | 0.5      | 300       | 400   | 0          | 0       | true   | 0.5
          no cut below its share         | 0.5      | 9000      | 400   | 0          | 3000    | true   | 0.52
          no sample changes nothing      | 0.25     | 9000      |       | 1000       | 0       | true   | 0.25
          long silence is no congestion  | 0.25     | 9000      |       | 3000       | 0       | true   | 0.5
          """)
  void computesTheEntryLimit(
      String name,
      double fraction,
      long sinceCut,
      Long delay,
      long sampleAge,
      int replies,
      boolean filled,
      double expected) {
    Sample sample =
        new Sample(
            0,
            new DelayProbe.Delays(toNanos(delay), toNanos(delay), 0),
            sampleAge * MILLIS,
            false,
            replies * 1000.0,
            1_000_000,
            filled);

    EntryLimit limit =
        LinkThrottle.computeEntryLimit(new EntryLimit(fraction, -sinceCut * MILLIS), sample);

    assertThat(limit.fraction()).isCloseTo(expected, within(1e-9));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                          | limit | since cut | last delay | delay | unanswered | late grant | replies | replication | expected
          idle link has no limit          |       | 0         | 1          | 1     | 0          | false      | 1000    | 0           |
          one late sample may be a pause  |       | 0         | 1          | 300   | 0          | false      | 1000    | 0           |
          two late samples cut it         |       | 0         | 200        | 300   | 0          | false      | 1000    | 0           | 800
          a cut starts from the limit     | 500   | 0         | 200        | 300   | 0          | false      | 1000    | 0           | 400
          never below the minimum         | 130   | 0         | 200        | 300   | 0          | false      | 130     | 0           | 125
          shrinking queue needs no cut    | 500   | 0         | 400        | 300   | 0          | false      | 500     | 0           | 500
          no cut below its share          | 500   | 0         | 200        | 300   | 0          | false      | 500     | 500         | 520
          used limit grows on idle link   | 500   | 0         | 1          | 1     | 0          | false      | 500     | 0           | 560
          unused limit stays              | 500   | 0         | 1          | 1     | 0          | false      | 100     | 0           | 500
          old limit is removed            | 500   | 6000      | 1          | 1     | 0          | false      | 500     | 0           |
          growing queue is extrapolated   | 500   | 0         | 200        |       | 300        | false      | 500     | 0           | 400
          surge returns to the last rate  |       | 0         | 1          |       | 300        | true       | 5000    | 0           | 1000
          also after one late sample      |       | 0         | 130        |       | 300        | true       | 5000    | 0           | 1000
          silent peers alone are no surge |       | 0         | 1          |       | 300        | false      | 5000    | 0           |
          silence at the same rate is not |       | 0         | 1          |       | 300        | true       | 1000    | 0           |
          """)
  void computesTheReplyLimit(
      String name,
      Long rate,
      long sinceCut,
      long lastDelay,
      Long delay,
      long unanswered,
      boolean isGrantLate,
      int replies,
      int replication,
      Long expected) {
    ReplyLimit previous =
        new ReplyLimit(toBytes(rate), -sinceCut * MILLIS, lastDelay * MILLIS, 1_000_000, 1_000_000);
    Sample sample =
        new Sample(
            0,
            new DelayProbe.Delays(toNanos(delay), toNanos(delay), unanswered * MILLIS),
            100 * MILLIS,
            isGrantLate,
            replies * 1000.0,
            replication * 1000.0,
            false);

    assertThat(LinkThrottle.computeReplyLimit(previous, sample).bytesPerSecond())
        .isEqualTo(toBytes(expected));
  }

  private static long toNanos(Long millis) {
    return millis == null ? DelayProbe.NO_SAMPLE : millis * MILLIS;
  }

  private static long toBytes(Long kilobytes) {
    return kilobytes == null ? NO_REPLY_LIMIT : kilobytes * 1000;
  }
}
