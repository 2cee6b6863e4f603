package dev.genlock.aggregate;

import static dev.genlock.core.definition.ValueType.FLOAT64;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.math.BigDecimal;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionLimitsTest {
  @ParameterizedTest
  @CsvSource({
    "500ms, 500ms",
    "10s, 1s",
    "239s, 1s",
    "4m, 10s",
    "15m, 10s",
    "1h, 1m",
    "4h, 10m",
    "1d, 1h",
    "7d, 6h",
    "90d, 1d",
    "400d, 1d"
  })
  void defaultStepIsAtMostA24thOfTheWindow(String length, String step) {
    assertThat(Window.of(Durations.parse(length))).hasToString(length + " in steps of " + step);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          401d | 1d | window 401d has 401 steps of 1d; the limit is 400, so set a longer step
          1h   | 2h | step is 2h; expected at most the window, 1h
          1h   | 0s | step is 0s; expected whole milliseconds from 1ms
          0s   | 1s | window is 0s; expected whole milliseconds from 1ms
          """)
  void refusesInvalidWindows(String length, String step, String message) {
    assertThatThrownBy(() -> Window.of(Durations.parse(length), Durations.parse(step)))
        .isInstanceOf(GenlockException.class)
        .hasMessageStartingWith(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM               | STRING  |    |     |       |    | function sum does not accept the type string
          SUM               | FLOAT64 | 19 |     |       |    | decimals is 19; expected 0 to 18
          SUM               | INT64   | 2  |     |       |    | function sum of int64 does not use decimals
          MAX               | FLOAT64 |    | 3   |       |    | function max of float64 does not use limit
          LAST_N            | INT64   |    |     |       |    | function last_n requires limit
          LAST_N            | INT64   |    | 0   |       |    | limit is 0; expected 1 to 100
          TOP_K             | INT64   |    | 101 |       |    | limit is 101; expected 1 to 100
          APPROX_PERCENTILE | FLOAT64 |    |     | 100.1 |    | percentile is 100.1; expected 0 to 100
          APPROX_PERCENTILE | FLOAT64 |    |     | 1e-5  |    | percentile is 0.00001; expected 0 to 100
          DECAYED_SUM       | FLOAT64 |    |     |       |    | function decayed_sum requires half_life
          DECAYED_SUM       | FLOAT64 |    |     |       | 0s | half_life is 0s
          """)
  void refusesInvalidParameters(
      AggregateFunction function,
      ValueType type,
      Integer decimals,
      Integer limit,
      BigDecimal percentile,
      String halfLife,
      String message) {
    Accumulator.Parameters parameters =
        new Accumulator.Parameters(
            decimals, limit, percentile, halfLife == null ? null : Durations.parse(halfLife));
    assertThatThrownBy(() -> new Accumulator(function, type, Window.LIFETIME, parameters))
        .isInstanceOf(GenlockException.class)
        .hasMessageStartingWith(message);
  }

  @ParameterizedTest
  @CsvSource({"641m", "never"})
  void refusesMoreThan64HalfLives(String length) {
    Accumulator.Parameters parameters =
        new Accumulator.Parameters(null, null, null, Duration.ofMinutes(10));
    TestFeature feature =
        new TestFeature(
            AggregateFunction.DECAYED_SUM,
            FLOAT64,
            Durations.parse(length),
            Duration.ofHours(1),
            parameters);
    assertThatThrownBy(feature::createAggregate)
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("exceeds the limit of 64 half-lives of 10m");
  }
}
