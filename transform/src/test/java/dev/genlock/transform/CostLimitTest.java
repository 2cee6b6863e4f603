package dev.genlock.transform;

import static dev.genlock.transform.TransformFixture.VALUES;
import static dev.genlock.transform.TransformFixture.apply;
import static dev.genlock.transform.TransformFixture.compile;
import static dev.genlock.transform.TransformFixture.createView;
import static dev.genlock.transform.TransformFixture.evaluate;
import static dev.genlock.transform.TransformFixture.formatFeature;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowLayout;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This module's tests run with the smallest heap of a store node, 128 MiB. */
@Tag("slow")
class CostLimitTest {
  private static final String ERROR = "TRANSFORM_ERROR";
  private static final Map<String, Object> LONG_TEXT = Map.of("cuisine", "a".repeat(1_000_000));
  private static final Map<String, Object> LONG_LIST = Map.of("vector", nCopies(10_000, 1f));

  record CostCase(String expression, Map<String, Object> values, String expected) {
    @Override
    public String toString() {
      return expression.substring(0, Math.min(80, expression.length()));
    }
  }

  static Stream<String> listUnsafePatterns() {
    return Stream.of(
        "(".repeat(20_000) + "a" + ")".repeat(20_000),
        "(".repeat(2000) + "a" + ")".repeat(2000),
        "((a{1000}){1000}){1000}",
        "(?:(?:(?:){1000}){1000}){1000}",
        "a{1000}(?i){1000}(?i){1000}",
        "a{1000}\\Q\\E{1000}\\Q\\E{1000}",
        "(a{1000}[)]){1000}",
        ".".repeat(2040) + "a|" + ".".repeat(2040) + "b",
        "[" + "\\pL".repeat(5000) + "]",
        "(?i)\u1c80",
        "(?i)\\x{1c88}",
        "(?i:[\\x{1000}-\\x{2000}])",
        "(?i)[\\x42-\\x{10ffff}]");
  }

  @ParameterizedTest(name = "pattern {index}")
  @MethodSource("listUnsafePatterns")
  void unsafePatternInAColumnIsAnOrdinaryError(String pattern) {
    Map<String, Object> row = Map.of("cuisine", pattern);
    assertThat(evaluate("'abc'.matches(cuisine)", ValueType.BOOL, row)).isEqualTo(ERROR);
    assertThat(evaluate("matches('abc', cuisine) || true", ValueType.BOOL, row)).isEqualTo("true");
    if (pattern.length() <= RegexScanner.MAX_LENGTH) {
      assertThat(evaluateInRelease1("matches('abc', cuisine) || true", row)).isEqualTo("true");
    } else {
      assertRefusedInRelease1("matches('abc', cuisine) || true", row, ErrorCode.LIMIT_EXCEEDED);
    }
  }

  /** Each [: starts a search of the remaining pattern, whose charge is only linear. */
  @Test
  void patternAboveTheLengthLimitIsNotScanned() {
    RegexScanner scanner = new RegexScanner("[" + "[:a".repeat(6000));

    assertThat(scanner.getSize()).isEqualTo(new RegexScanner("").getSize());
    assertThat(scanner.isPossibleToCompile()).isFalse();
  }

  @Test
  void onlyAGenerationOfRelease1KeepsAValueThatWasServedBeforeTheStepLimit() {
    FeatureDefinition feature =
        FeatureDefinition.of("f", ValueType.BOOL, "cuisine.contains(missing_text)")
            .withStoredDialect(1);
    Map<String, Object> row =
        Map.of("cuisine", "a".repeat(68_000), "missing_text", "a".repeat(8000));

    StoredColumn column = compileWithRelease1Limits(feature);

    assertThat(evaluateColumn(column, row)).isEqualTo("true");
    assertThat(evaluate(feature, row)).isEqualTo(ERROR);
    assertThat(column.getId())
        .isNotEqualTo(TransformFixture.compile(feature).getStoredColumns().getFirst().getId());
  }

  @Test
  void generationOfRelease1KeepsAValueThatWasServedBeforeTheMemoryLimit() {
    FeatureDefinition feature =
        FeatureDefinition.of("f", ValueType.BOOL, "size(cuisine.split(',')) > 1")
            .withStoredDialect(1);
    Map<String, Object> row = Map.of("cuisine", "a,".repeat(400_000));

    assertThat(evaluateColumn(compileWithRelease1Limits(feature), row)).isEqualTo("true");
    assertThat(evaluate(feature, row)).isEqualTo(ERROR);
  }

  /** Together, the evaluations would need several times the heap. */
  @Test
  void concurrentLargeEvaluationsOfRelease1FitInTheHeap() throws Exception {
    Map<String, Object> row = Map.of("cuisine", "a,".repeat(500_000));
    Callable<String> evaluation = () -> evaluateInRelease1("size(cuisine.split(',')) > 1", row);
    try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
      for (Future<String> result : threads.invokeAll(nCopies(16, evaluation))) {
        assertThat(result.get()).isEqualTo("true");
      }
    }
  }

  @Test
  void evaluationOfRelease1CannotExhaustTheHeap() {
    String loop = "size(vector.map(x, '" + "a".repeat(4000) + "'.split(''))) > 0";
    FeatureDefinition listFeature =
        FeatureDefinition.of("f", ValueType.LIST_STRING, "cuisine.split(',')").withStoredDialect(1);
    Map<String, Object> row = Map.of("cuisine", "a,".repeat(500_000));

    assertRefusedInRelease1(loop, LONG_LIST, ErrorCode.INSUFFICIENT_MEMORY);
    assertThat(evaluateColumn(compileWithRelease1Limits(listFeature), row)).isEqualTo(ERROR);
  }

  @Test
  void generationOfRelease1RefusesAValueThatItCannotCompute() {
    assertRefusedInRelease1(
        "size(cuisine.split('')) > 1 || true", LONG_TEXT, ErrorCode.INSUFFICIENT_MEMORY);
    assertRefusedInRelease1(
        "cuisine.matches(missing_text) || true",
        Map.of("cuisine", "a", "missing_text", "a|".repeat(9000)),
        ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void onlyAGenerationOfRelease1KeepsAPatternAboveTheLimits() {
    String pattern =
        IntStream.range(10, 90)
            .mapToObj("[0-9a-f]{64}-%d"::formatted)
            .collect(Collectors.joining("|"));
    FeatureDefinition feature =
        FeatureDefinition.of("f", ValueType.BOOL, "cuisine.matches('" + pattern + "')")
            .withStoredDialect(1);
    FeatureDefinition columnFeature =
        FeatureDefinition.of("f", ValueType.BOOL, "cuisine.matches(missing_text)")
            .withStoredDialect(1);
    Map<String, Object> row = Map.of("cuisine", "a".repeat(64) + "-10", "missing_text", pattern);

    assertThat(evaluateColumn(compileWithRelease1Limits(feature), row)).isEqualTo("true");
    assertThat(evaluate(feature, row)).isEqualTo(ERROR);
    assertThat(evaluateColumn(compileWithRelease1Limits(columnFeature), row)).isEqualTo("true");
    assertThat(evaluate(columnFeature, row)).isEqualTo(ERROR);
    assertThat(evaluateInRelease1("cuisine.matches('" + pattern + "' + '$')", row))
        .isEqualTo("true");
    FeatureDefinition hugeFeature =
        FeatureDefinition.of("f", ValueType.BOOL, "cuisine.matches('((a{1000}){1000}){1000}')")
            .withStoredDialect(1);
    assertThat(evaluateColumn(compileWithRelease1Limits(hugeFeature), row)).isEqualTo(ERROR);
  }

  private static void assertRefusedInRelease1(
      String expression, Map<String, Object> row, ErrorCode code) {
    assertThatExceptionOfType(GenlockException.class)
        .isThrownBy(() -> evaluateInRelease1(expression, row))
        .extracting(GenlockException::getCode)
        .isEqualTo(code);
  }

  private static String evaluateInRelease1(String expression, Map<String, Object> row) {
    FeatureDefinition feature =
        FeatureDefinition.of("f", ValueType.BOOL, expression).withStoredDialect(1);
    return evaluateColumn(compileWithRelease1Limits(feature), row);
  }

  private static StoredColumn compileWithRelease1Limits(FeatureDefinition feature) {
    var view = new ViewDefinition("v", TransformFixture.SOURCE, List.of(feature), null, null, null);
    return ViewTransform.compile(view, true).getStoredColumns().getFirst();
  }

  private static String evaluateColumn(StoredColumn column, Map<String, Object> row) {
    return TransformFixture.formatFeature(
        column.getLayout(), TransformFixture.apply(column.createEvaluator(), row), 0);
  }

  @Test
  void scannerBoundsTheSizeOfRandomPatterns() {
    List<String> tokens =
        List.of(
            "a b ( ( ) ) (?: (?s) (?P<n> [ ] ^ - [:alpha:] \\ \\Q \\E \\pL \\x{41} { } , {9} {0,9} {9,} {09} {0} * ? |"
                .split(" "));
    Random random = new Random(20270108);
    int compiledCount = 0;
    for (int i = 0; i < 100_000; i++) {
      StringBuilder regex = new StringBuilder();
      random
          .ints(1 + random.nextInt(12), 0, tokens.size())
          .forEach(t -> regex.append(tokens.get(t)));
      RegexScanner scanner = new RegexScanner(regex.toString());
      try {
        if (scanner.isSafeToCompile()) {
          assertThat((long) Pattern.compile(regex.toString()).programSize())
              .as("%s", regex)
              .isLessThanOrEqualTo(3 * scanner.getSize() + 2L * regex.length());
          compiledCount++;
        }
      } catch (PatternSyntaxException _) {
        // Only patterns that compile have a size.
      }
    }
    assertThat(compiledCount).isGreaterThan(10_000);
  }

  static Stream<CostCase> listCostCases() {
    Map<String, Object> searchRow =
        Map.of("cuisine", "a".repeat(600_000), "missing_text", "a".repeat(300_000) + "b");
    String constants = "[" + String.join(",", nCopies(1900, "1")) + "]";
    String failures = String.join("||", nCopies(300, "int(x)/0>0"));
    return Stream.of(
        new CostCase("cuisine.contains(missing_text)", searchRow, ERROR),
        new CostCase("cuisine.indexOf(missing_text, 1) > 0 || true", searchRow, ERROR),
        new CostCase("cuisine.lastIndexOf(missing_text) > 0", searchRow, ERROR),
        new CostCase("size(cuisine.split(missing_text)) > 0", searchRow, ERROR),
        new CostCase("size(cuisine.split('')) > 0", LONG_TEXT, ERROR),
        new CostCase("size(cuisine.split('a')) > 0", LONG_TEXT, ERROR),
        new CostCase("cuisine.matches('(a?){200}b')", LONG_TEXT, ERROR),
        new CostCase("size(cuisine.split('', 200000)) > 0", LONG_TEXT, "true"),
        new CostCase(
            "duration(cuisine) > duration('1s')", Map.of("cuisine", "1s".repeat(500_000)), ERROR),
        new CostCase("size(vector.map(x, " + constants + ")) > 0", LONG_LIST, ERROR),
        new CostCase(
            "size(vector.map(x, '" + "A".repeat(4000) + "'.lowerAscii())) > 0", LONG_LIST, ERROR),
        new CostCase("vector.exists(x, " + failures + ") || true", LONG_LIST, ERROR),
        new CostCase(
            "size([tags, tags, tags, tags]) > 0", Map.of("tags", nCopies(200_000, "a")), ERROR),
        new CostCase("tags[0] == tags[199999]", Map.of("tags", nCopies(200_000, "a")), "true"),
        new CostCase("vector == vector", Map.of("vector", nCopies(250_000, 1f)), "true"),
        new CostCase("size(vector.map(x, x * 2.0)) == 10000", LONG_LIST, "true"),
        new CostCase("vector.exists(x, x > missing)", LONG_LIST, "NULL"),
        new CostCase("vector.all(x, string(x).matches('^[0-9.]{1,100}$'))", LONG_LIST, "true"),
        new CostCase("cuisine.lowerAscii().contains('keyword')", LONG_TEXT, "false"),
        new CostCase("cuisine.matches('(?i)thai|lao')", LONG_TEXT, "false"),
        new CostCase(
            "size(cuisine.split(' ')) > 0", Map.of("cuisine", "seven77 ".repeat(125_000)), "true"));
  }

  @ParameterizedTest
  @MethodSource("listCostCases")
  void limitsRefuseOnlyExcessiveWork(CostCase test) {
    assertThat(evaluate(test.expression(), ValueType.BOOL, test.values()))
        .isEqualTo(test.expected());
  }

  @Test
  void expensiveFeaturesShareOneLimitAndCheapOnesStillGetValues() {
    FeatureDefinition[] features =
        createFeatures(2048, ValueType.BOOL, "cuisine.matches('a{0,9}b')");
    features[2047] = FeatureDefinition.of("last", ValueType.BOOL, "math.abs(-1) == 1");
    ViewTransform transform = compile(features);
    RowLayout layout = transform.getOutputLayout();
    TransformEvaluator evaluator = transform.createEvaluator();

    byte[] output = apply(evaluator, LONG_TEXT);
    assertThat(formatFeature(layout, output, 0)).isEqualTo(ERROR);
    assertThat(formatFeature(layout, output, 2047)).isEqualTo("true");
    assertThat(evaluator.getErrorCount()).isEqualTo(2047);
    assertThat(formatFeature(layout, apply(evaluator, VALUES), 2046)).isEqualTo("false");
    assertThat(apply(evaluator, LONG_TEXT)).isEqualTo(output);
  }

  @Test
  void resultDoesNotDependOnTheColumnsOfOtherFeatures() {
    FeatureDefinition[] features = createFeatures(5, ValueType.BOOL, "cuisine.matches('a{0,9}b')");
    features[4] = FeatureDefinition.of("last", ValueType.BOOL, "missing_text.matches('a{0,99}b')");
    ViewTransform transform = compile(features);
    String text = "a".repeat(60_000);
    for (int length : List.of(0, 600_000, 900_000)) {
      Map<String, Object> row = Map.of("cuisine", "c".repeat(length), "missing_text", text);
      byte[] output = apply(transform.createEvaluator(), row);
      assertThat(formatFeature(transform.getOutputLayout(), output, 4)).isEqualTo("false");
    }
  }

  @Test
  void featuresBeyondTheRowSizeLimitAreErrors() {
    Map.of("cuisine", 2048, "cuisine + ''", 50)
        .forEach(
            (expression, featureCount) -> {
              TransformEvaluator evaluator =
                  compile(createFeatures(featureCount, ValueType.STRING, expression))
                      .createEvaluator();
              assertThat(apply(evaluator, LONG_TEXT).length)
                  .isBetween(1_000_000, RowLayout.MAX_ROW_SIZE);
              assertThat(evaluator.getErrorCount()).isEqualTo(featureCount - 1L);
            });
  }

  @Test
  void definitionsThatAreCostlyToCompileAreRefused() {
    assertRefused(1, "size([1]" + ".map(x, {x: x})".repeat(40) + ") > 0", "cannot build a list");
    assertRefused(1, "size([" + "{},".repeat(13) + "]) > 0", "more than 12 empty lists and maps");
    assertRefused(1, "cuisine.matches('((a{1000}){1000}){1000}')", "too complex to compile");
    assertRefused(1, "cuisine.matches('a{999}')", "more than 1000 instructions");
    assertRefused(1, "matches(cuisine, '(')", "missing closing )");
    assertRefused(2048, "1 in [" + "1,".repeat(2000) + "]", "the limit for a view is 65536");
  }

  private static void assertRefused(int featureCount, String expression, String expectedMessage) {
    FeatureDefinition[] features = createFeatures(featureCount, ValueType.BOOL, expression);
    assertThatThrownBy(() -> ViewChecker.check(createView(features)))
        .hasMessageContaining(expectedMessage);
  }

  private static FeatureDefinition[] createFeatures(int count, ValueType type, String expression) {
    return IntStream.range(0, count)
        .mapToObj(index -> FeatureDefinition.of("f" + index, type, expression))
        .toArray(FeatureDefinition[]::new);
  }
}
