package dev.genlock.transform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Columns whose names also have a meaning in CEL. */
class ColumnNameTest {
  private static final List<String> NAMES =
      List.of(
          "type",
          "list",
          "map",
          "string",
          "int",
          "uint",
          "bool",
          "bytes",
          "double",
          "null_type",
          "dyn",
          "optional_type",
          "optional",
          "timestamp",
          "duration",
          "size",
          "math",
          "strings",
          "google");

  @Test
  void valueDoesNotDependOnTheNameOfAColumn() {
    for (String expression :
        List.of(
            "X == 'bike'",
            "X == 'bike' || X == 'car'",
            "count > 0 && X != 'car'",
            "count > 0 ? X.size() == 4 : false",
            "count > 0 || X == 'car'",
            "['bike'].exists(v, v == X)",
            "X == null || X == 'car'",
            "X == 'car' ? false : X == 'bike'")) {
      for (String name : NAMES) {
        ViewDefinition view = admitView(name, expression.replace("X", name), "");
        ViewDefinition expected = admitView("kind", expression.replace("X", "kind"), "");
        for (String value : Arrays.asList("bike", null)) {
          assertThat(evaluateView(view, value))
              .as("%s with %s = %s", expression, name, value)
              .isEqualTo(evaluateView(expected, value));
        }
      }
    }
  }

  @Test
  void namespaceOfAFunctionIsNotAColumn() {
    for (String expression :
        List.of(
            "math.sqrt(double(count)) == 2.0",
            "math.greatest(count, 1) == 4",
            "string(math.abs(count)) == '4'",
            "string(math.least(count, 9)) == '4'")) {
      assertThat(evaluateView(admitView("math", expression, ""), null))
          .as(expression)
          .isEqualTo("true");
    }
    assertThat(evaluateView(admitView("math", "math.size() == 4", ""), null)).isEqualTo("NULL");
  }

  @Test
  void earlierDialectKeepsItsValues() {
    assertThat(evaluateView(admitView("type", "count > 0 && type != 'car'", ", dialect: 2"), null))
        .isEqualTo("true");
    assertThat(
            evaluateView(admitView("math", "string(math.abs(count)) == '4'", ", dialect: 2"), null))
        .isEqualTo("NULL");
  }

  @Test
  void unaffectedExpressionKeepsItsGeneration() {
    for (ViewDefinition view :
        List.of(
            admitView("type", "type == 'bike'", ""),
            admitView("kind", "kind == 'bike' || count > 0", ""),
            admitView("math", "math.size() == math.abs(count)", ""))) {
      assertThat(view.features().getFirst().getEffectiveDialect()).isEqualTo(1);
    }
  }

  private static ViewDefinition admitView(String columnName, String expression, String settings) {
    String text =
        """
        sources:
          - {name: s, entities: [], timestamp_field: at, max_lag: never,
             columns: [{name: count, type: int64}, {name: %s, type: string}]}
        views:
          - {name: v, source: s, max_staleness: never,
             features: [{name: f, type: bool, expression: "%s"%s}]}
        """
            .formatted(columnName, expression, settings);
    return ViewChecker.check(
        DefinitionParser.parse("a.yaml", text).resolve(DefinitionLookup.EMPTY).views().getFirst());
  }

  /** Evaluates the feature on a row with a count of 4, and {@code value} in the other column. */
  private static String evaluateView(ViewDefinition view, String value) {
    RowWriter writer = new RowWriter(RowLayout.of(view.source()));
    writer.begin(1, 1);
    writer.setValue(0, 4L);
    if (value != null) {
      writer.setValue(1, value);
    }
    int length = writer.finish();
    ViewTransform transform = ViewTransform.compile(view);
    TransformEvaluator evaluator = transform.createEvaluator();
    int outputLength = evaluator.apply(writer.getBuffer(), 0, length);
    return TransformFixture.formatFeature(
        transform.getOutputLayout(), Arrays.copyOf(evaluator.getOutput(), outputLength), 0);
  }
}
