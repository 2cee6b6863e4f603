package dev.genlock.transform;

import static dev.genlock.transform.TransformFixture.SOURCE;
import static dev.genlock.transform.TransformFixture.VALUES;
import static dev.genlock.transform.TransformFixture.createView;
import static dev.genlock.transform.TransformFixture.evaluate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.cel.checker.CelStandardDeclarations.StandardFunction;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DialectTest {
  record GoldenCase(FeatureDefinition feature, String firstResult, String latestResult) {}

  static List<GoldenCase> readGoldenCases() throws IOException {
    return Resources.readLines(Resources.getResource(DialectTest.class, "golden-values.txt"), UTF_8)
        .stream()
        .filter(line -> !line.isEmpty() && !line.startsWith("#"))
        .map(line -> List.of(line.split(" -> ", -1)))
        .map(
            fields ->
                new GoldenCase(
                    FeatureDefinition.of("f", ValueType.parse(fields.get(1)), fields.get(0)),
                    fields.get(2),
                    fields.getLast()))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("readGoldenCases")
  void computesGoldenValueInEachDialect(GoldenCase golden) {
    FeatureDefinition admitted = admitFeature(golden.feature());
    assertThat(evaluate(golden.feature().withStoredDialect(1), VALUES))
        .isEqualTo(golden.firstResult());
    assertThat(evaluate(golden.feature().withStoredDialect(2), VALUES))
        .isEqualTo(golden.latestResult());
    assertThat(evaluate(admitted, VALUES)).isEqualTo(golden.latestResult());
  }

  @Test
  void everyLibraryFunctionHasAGoldenValue() throws IOException {
    // The parser no longer produces these two names.
    Set<String> called = new HashSet<>(List.of("_in_", "__not_strictly_false__"));
    for (GoldenCase golden : readGoldenCases()) {
      CheckedExpression expression =
          FeatureCompiler.check(
              Scope.of(SOURCE), golden.feature(), Dialects.FIRST, Integer.MAX_VALUE);
      CallSite.streamNodes(Objects.requireNonNull(expression).ast().getExpr())
          .forEach(node -> called.add(node.callOrDefault().function()));
    }
    assertThat(StandardFunction.values())
        .extracting(StandardFunction::functionName)
        .isSubsetOf(called);
    assertThat(CelEnvironment.MATH.functions()).allMatch(f -> called.contains(f.name()));
  }

  @ParameterizedTest(name = "{0} needs dialect {2}")
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          seconds -> float64 -> 1
          seconds > 5 ? double(cents) / 100.0 : null -> float64 -> 1
          int(seconds / 60.0) + int(math.round(rating)) -> int64 -> 1
          math.greatest(seconds, 0.0) + math.pow(seconds, 2.0) -> float64 -> 1
          math.least(cents, 100) -> int64 -> 1
          cuisine.lowerAscii() in ['thai'] && cuisine < 'M' && cuisine.matches('^T') -> bool -> 1
          seconds in [1.0, 2.0] || vector.exists(x, x == seconds) -> bool -> 1
          opened + duration('1h') > timestamp('2027-01-01T00:00:00Z') -> bool -> 1
          event_time.getHours() + (event_time - opened).getSeconds() -> int64 -> 1
          math.least(seconds, 100.0) -> float64 -> 2
          math.greatest(seconds, 0) > 5 -> bool -> 2
          seconds > 5u -> bool -> 2
          seconds in vector -> bool -> 2
          [seconds, 1].exists(x, x > 5) -> bool -> 2
          math.trunc(seconds) -> float64 -> 2
          double(cuisine) -> float64 -> 2
          math.log(seconds) + math.sqrt(seconds) + double(vector.size()) -> float64 -> 1
          vector in [[1.0]] || seconds in [0.0] -> bool -> 1
          vector in [[0.0]] -> bool -> 4
          math.cos(seconds) -> float64 -> 4
          open ? {'a': 1}[cuisine] : 0 -> int64 -> 1
          open || cents > 1 ? {'a': 1}[cuisine] : 0 -> int64 -> 5
          vector.dot(vector, vector) -> float64 -> 4
          """)
  void fingerprintChangesOnlyIfValuesCanDiffer(String expression, String type, int expected) {
    ViewDefinition released =
        createView(FeatureDefinition.of("f", ValueType.parse(type), expression));
    ViewDefinition admitted = ViewChecker.check(released);
    assertThat(admitted.features().getFirst().getEffectiveDialect()).isEqualTo(expected);
    assertThat(Fingerprints.compute(admitted).equals(Fingerprints.compute(released)))
        .isEqualTo(expected == 1);
  }

  @ParameterizedTest(name = "{0} is {1}")
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          geo.distance(0.0, 0.0, 0.0, 180.0) -> 2.0015114442035925E7
          geo.distance(40.7128, -74.006, 51.5074, -0.1278) -> 5570229.873656523
          geo.distance(12.5, 8.0, 12.5, 8.0) -> 0.0
          geo.distance(90.5, 0.0, 0.0, 0.0) -> TRANSFORM_ERROR
          geo.distance(0.0 / 0.0, 0.0, 0.0, 0.0) -> TRANSFORM_ERROR
          geo.distance(missing, 0.0, 0.0, 0.0) -> NULL
          vector.dot(vector, vector) -> 6.25
          vector.dot(vector, [2.0, 1.0]) -> 1.0
          vector.dot([1e16, 1.0, -1e16, 1.0], [1.0, 1.0, 1.0, 1.0]) -> 1.0
          vector.dot([], []) -> 0.0
          vector.dot(vector, [1.0]) -> TRANSFORM_ERROR
          vector.dot(dyn(tags), vector) -> TRANSFORM_ERROR
          vector.cosine(vector, vector) -> 1.0
          vector.cosine(vector, [4.0, 3.0]) -> 0.0
          vector.cosine(vector, [0.0, 0.0]) -> TRANSFORM_ERROR
          math.sin(1.0) -> 0.8414709848078965
          math.cos(1.0) -> 0.5403023058681398
          math.tan(1.0) -> 1.5574077246549023
          math.asin(2.0) -> NaN
          math.acos(0.5) -> 1.0471975511965979
          math.atan(1.0) -> 0.7853981633974483
          math.atan2(1.0, -1.0) -> 2.356194490192345
          math.radians(180.0) -> 3.141592653589793
          math.degrees(1.0) -> 57.29577951308232
          [-0.0] in [[0.0]] ? 1.0 : 0.0 -> 1.0
          """)
  void computesGoldenValueOfDialect4(String expression, String expected) {
    FeatureDefinition admitted =
        admitFeature(FeatureDefinition.of("f", ValueType.FLOAT64, expression));
    assertThat(admitted.dialect()).isEqualTo(4);
    assertThat(evaluate(admitted, VALUES)).isEqualTo(expected);
  }

  @Test
  void earlierDialectKeepsItsValuesAndLacksTheNewFunctions() {
    FeatureDefinition nestedZero = FeatureDefinition.of("f", ValueType.BOOL, "[-0.0] in [[0.0]]");
    assertThat(evaluate(admitFeature(nestedZero.withStoredDialect(3)), VALUES)).isEqualTo("false");
    assertThatThrownBy(
            () ->
                admitFeature(
                    FeatureDefinition.of("f", ValueType.FLOAT64, "math.cos(1.0)")
                        .withStoredDialect(3)))
        .hasMessageContaining("function math.cos needs dialect 4");
  }

  @Test
  void missingMapKeyAfterANullIsAnErrorFromDialect5On() {
    FeatureDefinition feature =
        FeatureDefinition.of(
            "f", ValueType.INT64, "zero > 1 || cents > 1 ? {'car': 1}[cuisine] : 0");
    Map<String, Object> values = new HashMap<>(VALUES);
    String error = evaluate(admitFeature(feature), values);
    values.put("zero", null);
    String missing = evaluate(admitFeature(feature.withStoredDialect(4)), values);

    assertThat(error).isNotEqualTo(missing);
    assertThat(evaluate(admitFeature(feature), values)).isEqualTo(error);
    values.put("cuisine", null);
    assertThat(evaluate(admitFeature(feature), values)).isEqualTo(missing);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'car': 1}[cuisine] > 0", "[1][cents] > 0", "1 / (cents - cents) > 0"})
  void leftOperandDecidesBetweenANullAndAnError(String failingOperand) {
    Map<String, Object> values = new HashMap<>(VALUES);
    values.put("zero", null);
    Function<String, String> evaluateText =
        text -> evaluate(admitFeature(FeatureDefinition.of("f", ValueType.BOOL, text)), values);
    String error = evaluateText.apply(failingOperand);
    String missing = evaluateText.apply("zero > 0");

    assertThat(error).isNotEqualTo(missing);
    for (String operator : List.of(" || ", " && ")) {
      assertThat(evaluateText.apply("zero > 0" + operator + failingOperand)).isEqualTo(missing);
      assertThat(evaluateText.apply(failingOperand + operator + "zero > 0")).isEqualTo(error);
    }
  }

  @Test
  void textOfADoubleIsThatOfJava19() {
    assertThat(evaluate(FeatureDefinition.of("f", ValueType.STRING, "string(2e23)"), VALUES))
        .isEqualTo("2.0E23");
    Random random = new Random(1);
    for (int i = 0; i < 200_000; i++) {
      double value =
          i < 10_000
              ? (i - 5000) * Double.MIN_VALUE
              : i % 2 == 0
                  ? Double.longBitsToDouble(random.nextLong() >> random.nextInt(64))
                  : random.nextInt() / 1e3;
      assertThat(Conversions.formatDouble(value)).isEqualTo(Double.toString(value));
    }
  }

  @Test
  void unknownFunctionIsNamed() {
    assertThatThrownBy(
            () -> admitFeature(FeatureDefinition.of("f", ValueType.FLOAT64, "math.cosh(seconds)")))
        .hasMessageContainingAll("unknown function math.cosh", "math.cos,", "math.least");
  }

  @Test
  void unknownDialectIsRefused() {
    FeatureDefinition feature =
        FeatureDefinition.of("f", ValueType.INT64, "1").withStoredDialect(6);
    assertThatThrownBy(() -> TransformFixture.compile(feature))
        .hasMessageContaining("view v, feature f: expression dialect 6 is unknown");
  }

  private static FeatureDefinition admitFeature(FeatureDefinition feature) {
    return ViewChecker.check(createView(feature)).features().getFirst();
  }
}
