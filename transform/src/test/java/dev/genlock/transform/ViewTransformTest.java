package dev.genlock.transform;

import static dev.genlock.transform.TransformFixture.VALUES;
import static dev.genlock.transform.TransformFixture.apply;
import static dev.genlock.transform.TransformFixture.compile;
import static dev.genlock.transform.TransformFixture.evaluate;
import static dev.genlock.transform.TransformFixture.formatFeature;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected results are golden values: changing one changes existing generations. */
class ViewTransformTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "vector; 2; [1.5, -2.0]",
        "vector; 3; TRANSFORM_ERROR",
        "vector + vector; 3; TRANSFORM_ERROR"
      })
  void featureOfAnotherLengthIsAnError(String expression, int length, String expected) {
    FeatureDefinition feature =
        new FeatureDefinition("f", ValueType.LIST_FLOAT32, null, expression, null, null, length);
    assertThat(TransformFixture.evaluate(feature, TransformFixture.VALUES)).isEqualTo(expected);
    assertThat(TransformFixture.compile(feature).getStoredColumns()).hasSize(1);
  }

  @Test
  void functionCallsAreStoredAndNotComputedOnRead() {
    FeatureDefinition feature =
        FeatureDefinition.of("f", ValueType.FLOAT64, "vector.dot(vector, vector)")
            .withStoredDialect(4);
    assertThat(TransformFixture.compile(feature).getStoredColumns()).hasSize(1);
  }

  @ParameterizedTest(name = "{0} is {2}")
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          seconds / 60.0 -> float64 -> 9.0
          seconds / 7.0 -> float32 -> 77.14286
          rating -> float64 -> 4.099999904632568
          rating -> float32 -> 4.1
          double(cents) / 100.0 -> float64 -> 19.99
          -cents / 100 -> int32 -> -19
          -cents % 100 -> int64 -> -99
          int(-rating) -> int64 -> -4
          seconds / 0.0 -> float64 -> Infinity
          0.0 / 0.0 -> float32 -> NaN
          cents > 19.5 && !open -> bool -> false
          0.0 / 0.0 > 5 || -0.0 < 0 -> bool -> false
          vector.filter(x, 0 < x) -> list<float32> -> [1.5]
          cuisine.lowerAscii() + '-' + string(cents) -> string -> thai-1999
          string(seconds) -> string -> 540.0
          cuisine.matches('^Th') -> bool -> true
          cuisine in ['Thai', 'Lao'] -> bool -> true
          {'Thai': 1, 'Lao': 2}[cuisine] -> int32 -> 1
          blob + b'\\x03' -> bytes -> 010203
          (event_time - opened).getHours() -> int64 -> 24
          event_time.getDayOfWeek() -> int32 -> 4
          opened + duration('90m') -> timestamp -> 2027-01-06T13:30:00Z
          event_time -> timestamp -> 2027-01-07T12:00:00Z
          vector.map(x, x * 2.0) -> list<float32> -> [3.0, -4.0]
          vector -> list<float64> -> [1.5, -2.0]
          tags.filter(t, t in ['b', 'c']) -> list<string> -> [b]
          tags.exists_one(t, t == 'a') -> bool -> true
          vector.map(missing, missing + 1.0) -> list<float32> -> [2.5, -1.0]
          size(tags) -> int32 -> 2
          math.greatest(seconds, 600.0) -> float64 -> 600.0
          math.round(rating) -> float64 -> 4.0
          math.sqrt(seconds) -> float64 -> 23.2379000772445
          math.log(seconds) -> float64 -> 6.29156913955832
          math.pow(2.0, 10.0) -> float64 -> 1024.0
          missing -> float64 -> NULL
          missing / 60.0 -> float64 -> NULL
          missing == 5.0 -> bool -> NULL
          missing_text != 'Thai' -> bool -> NULL
          missing == null -> bool -> true
          null != seconds -> bool -> true
          missing == null ? 0.0 : missing / 60.0 -> float64 -> 0.0
          seconds == null ? 0.0 : missing -> float64 -> NULL
          missing != null && missing > 1.0 -> bool -> false
          missing > 1.0 && !open -> bool -> false
          missing > 1.0 && open -> bool -> NULL
          missing > 1.0 || open -> bool -> true
          open ? seconds : missing -> float64 -> 540.0
          open ? missing + 1.0 : seconds -> float64 -> NULL
          seconds > 600.0 ? seconds : null -> float64 -> NULL
          seconds < 600.0 ? seconds : null -> float64 -> 540.0
          vector.map(x, x * missing) -> list<float32> -> NULL
          cents / zero -> int64 -> TRANSFORM_ERROR
          cents % zero -> int64 -> TRANSFORM_ERROR
          missing == null ? cents / zero : 0 -> int64 -> TRANSFORM_ERROR
          missing > 1.0 || open ? cents / zero : 0 -> int64 -> TRANSFORM_ERROR
          cents * 9223372036854775807 -> int64 -> TRANSFORM_ERROR
          cents * 10000000 -> int32 -> TRANSFORM_ERROR
          seconds * 1e300 -> float32 -> TRANSFORM_ERROR
          int(seconds * 1e300) -> int64 -> TRANSFORM_ERROR
          int(cuisine) -> int64 -> TRANSFORM_ERROR
          vector[2] -> float32 -> TRANSFORM_ERROR
          dyn(cuisine) -> float64 -> TRANSFORM_ERROR
          """)
  void computesGoldenResult(String expression, String type, String expected) {
    assertEquals(expected, evaluate(expression, ValueType.parse(type), VALUES));
  }

  @ParameterizedTest(name = "{0} is rejected")
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          cents / 100.0 -> float64 -> double(cents) / 100.0
          seconds / 60 -> float64 -> does not mix int and double
          cents / 100 -> float64 -> the result has type int, but the feature has type float64
          open ? cuisine : null -> float64 -> the result has type string
          tags -> list<int64> -> the result has type list(string)
          secnods * 2.0 -> float64 -> 'secnods' at 1:1; the columns of source orders are [seconds,
          now() -> timestamp -> undeclared reference to 'now'
          seconds / -> float64 -> at 1:10
          seconds + 1.0 == null -> bool -> null can only be compared with a column
          tags.map(t, t + t) -> list<string> -> cannot concatenate
          size(tags.map(t, [t, t])) -> int64 -> cannot build a list
          tags.all(t, tags.all(u, t == u)) -> bool -> cannot contain another loop
          """)
  void rejectsInvalidExpression(String expression, String type, String expectedMessage) {
    GenlockException error =
        assertThrows(
            GenlockException.class,
            () ->
                ViewChecker.check(
                    TransformFixture.createView(
                        FeatureDefinition.of("f", ValueType.parse(type), expression))));
    assertEquals(ErrorCode.INVALID_ARGUMENT, error.getCode());
    assertTrue(error.getMessage().startsWith("view v, feature f: expression"), error.getMessage());
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }

  @ParameterizedTest(name = "{0}: {2}")
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          cuisine -> string -> true
          missing == null ? 0.0 : double(cents) / seconds -> float64 -> true
          cuisine.matches('^Th') -> bool -> false
          size(cuisine) -> int64 -> false
          vector.all(x, x > 0.0) -> bool -> false
          """)
  void onlyCopiesAndPrimitiveArithmeticNeedNoStoredColumn(
      String expression, String type, boolean expected) {
    assertEquals(
        expected,
        compile(FeatureDefinition.of("f", ValueType.parse(type), expression))
            .getStoredColumns()
            .isEmpty());
  }

  @Test
  void rejectsFeatureWithoutExpressionOrColumn() {
    GenlockException error =
        assertThrows(
            GenlockException.class,
            () -> compile(FeatureDefinition.of("price", ValueType.FLOAT64, null)));
    assertTrue(error.getMessage().contains("no column of that name"), error.getMessage());
  }

  @Test
  void rejectsDeepNestingWithoutOverflowingTheStack() {
    for (String expression :
        List.of("(".repeat(2000) + "1" + ")".repeat(2000), "1" + "+1".repeat(2000))) {
      assertThrows(
          GenlockException.class,
          () -> compile(FeatureDefinition.of("f", ValueType.INT64, expression)));
    }
  }

  @Test
  void errorAffectsOnlyItsFeatureAndItsRow() {
    ViewTransform transform =
        compile(
            FeatureDefinition.of("ratio", ValueType.STRING, "string(cents / zero)"),
            FeatureDefinition.of("cuisine", ValueType.STRING, null));
    TransformEvaluator evaluator = transform.createEvaluator();
    RowLayout layout = transform.getOutputLayout();
    Map<String, Object> divisible = Map.of("cents", 10, "zero", 5, "cuisine", "Lao");

    assertEquals("2", formatFeature(layout, apply(evaluator, divisible), 0));
    byte[] failed = apply(evaluator, VALUES);
    assertEquals("TRANSFORM_ERROR", formatFeature(layout, failed, 0));
    assertEquals("Thai", formatFeature(layout, failed, 1));
    assertEquals("2", formatFeature(layout, apply(evaluator, divisible), 0));
    assertEquals(1, evaluator.getErrorCount());
  }

  @Test
  void tombstoneGivesTombstoneWithSameEventTime() {
    ViewTransform transform = compile(FeatureDefinition.of("f", ValueType.INT64, "1"));
    TransformEvaluator evaluator = transform.createEvaluator();
    RowWriter writer = new RowWriter(transform.getSourceLayout());
    int length = evaluator.apply(writer.getBuffer(), 0, writer.writeTombstone(42, 43));

    transform.getOutputLayout().validate(evaluator.getOutput(), 0, length);
    assertTrue(RowHeader.isTombstone(evaluator.getOutput(), 0));
    assertEquals(42, RowHeader.getEventTimeMicros(evaluator.getOutput(), 0));
  }

  @Test
  void exceedingACostLimitIsATransformError() {
    Map<String, Object> large = new HashMap<>(VALUES);
    large.put("cuisine", "x".repeat(600_000));
    large.put("vector", Collections.nCopies(CelEnvironment.MAX_LOOP_ITERATIONS + 1, 1f));
    large.put("tags", Collections.nCopies(100, "a"));

    assertEquals("TRANSFORM_ERROR", evaluate("cuisine + cuisine", ValueType.STRING, large));
    assertEquals("TRANSFORM_ERROR", evaluate("vector.all(x, x > 0.0)", ValueType.BOOL, large));
    assertEquals("TRANSFORM_ERROR", evaluate("size(tags.map(t, cuisine))", ValueType.INT64, large));
  }

  @Test
  void sampleViewThatLoadsTheCompilerIsValid() {
    assertThatCode(ViewTransform::loadCompiler).doesNotThrowAnyException();
  }

  @Test
  void generationIsComputedFromTheTextOfItsFingerprint() {
    assertThat(
            TransformFixture.evaluate(
                "seconds * 1e - 1", ValueType.FLOAT64, TransformFixture.VALUES))
        .isEqualTo("54.0");
  }
}
