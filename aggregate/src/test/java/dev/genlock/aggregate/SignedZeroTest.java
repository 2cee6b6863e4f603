package dev.genlock.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.RowWriter;
import dev.genlock.transform.ViewChecker;
import dev.genlock.transform.ViewTransform;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignedZeroTest {
  private static final String TEXT =
      """
      entities: [{name: courier, key: courier_id, type: int64}]
      sources:
        - {name: trips, timestamp_field: time, event_id: id, max_lag: never, max_idle: 1h,
           groupings: [{entities: [courier], retention: 2d}],
           columns: [{name: id, type: int64}, {name: delay, type: float64}]}
      views:
        - {name: delays, source: trips, group_by: [courier], max_staleness: 1h,
           features: [{name: f, expression: delay, window: 1d, %s}]}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          type: int64, function: distinct_count                    | true
          type: int64, function: approx_distinct                   | true
          type: list<float64>, function: top_k, limit: 1           | true
          type: list<float64>, function: last_distinct, limit: 1   | true
          type: int64, function: distinct_count, dialect: 4        | false
          type: float64, function: last                            | false
          """)
  void distinctValuesHaveOneZeroFromDialect5On(String fields, boolean hasOneZero) {
    ViewDefinition view =
        ViewChecker.check(
            DefinitionParser.parse("features.yaml", TEXT.formatted(fields))
                .resolve(DefinitionLookup.EMPTY)
                .views()
                .getFirst());
    ViewAggregator aggregator = new ViewAggregator(ViewTransform.compile(view, false));
    RowWriter row = new RowWriter(aggregator.getInputTransform().getOutputLayout());
    row.begin(0, 0);
    row.setDouble(0, -0.0);
    row.finish();
    EventInputs inputs = EventInputs.createForInputRows(aggregator);
    inputs.setInputRow(row.getBuffer(), 0);

    Event event = inputs.fillInput(0, new Event());

    assertThat(event)
        .usingRecursiveComparison()
        .isEqualTo(new Event().setDouble(hasOneZero ? 0.0 : -0.0));
    assertThat(view.features().getFirst().getEffectiveDialect()).isEqualTo(hasOneZero ? 5 : 1);
  }
}
