package dev.genlock.transform;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.core.row.Timestamps;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** A source with a column of most types, one row of it, and ways to evaluate features. */
final class TransformFixture {
  static final SourceDefinition SOURCE =
      DefinitionParser.parse(
              "test.yaml",
              """
              sources:
                - name: orders
                  entities: []
                  timestamp_field: event_time
                  max_lag: never
                  columns:
                    - {name: seconds, type: float64}
                    - {name: rating, type: float32}
                    - {name: cents, type: int64}
                    - {name: zero, type: int32}
                    - {name: open, type: bool}
                    - {name: cuisine, type: string}
                    - {name: blob, type: bytes}
                    - {name: opened, type: timestamp}
                    - {name: vector, type: list<float32>}
                    - {name: tags, type: list<string>}
                    - {name: missing, type: float64}
                    - {name: missing_text, type: string}
              """)
          .resolve(DefinitionLookup.EMPTY)
          .sources()
          .getFirst();
  static final long EVENT_TIME_MICROS = Timestamps.parseMicros("2027-01-07T12:00:00Z");
  static final Map<String, Object> VALUES =
      Map.of(
          "seconds",
          540.0,
          "rating",
          4.1f,
          "cents",
          1999L,
          "zero",
          0,
          "open",
          true,
          "cuisine",
          "Thai",
          "blob",
          new byte[] {1, 2},
          "opened",
          "2027-01-06T12:00:00Z",
          "vector",
          List.of(1.5f, -2f),
          "tags",
          List.of("a", "b"));

  private TransformFixture() {}

  static ViewTransform compile(FeatureDefinition... features) {
    return ViewTransform.compile(createView(features));
  }

  static ViewDefinition createView(FeatureDefinition... features) {
    return new ViewDefinition("v", SOURCE, List.of(features), null, null, null);
  }

  static String evaluate(String expression, ValueType type, Map<String, Object> values) {
    return evaluate(FeatureDefinition.of("f", type, expression), values);
  }

  static String evaluate(FeatureDefinition feature, Map<String, Object> values) {
    ViewTransform transform = compile(feature);
    return formatFeature(
        transform.getOutputLayout(), apply(transform.createEvaluator(), values), 0);
  }

  static byte[] apply(TransformEvaluator evaluator, Map<String, Object> values) {
    RowWriter writer = new RowWriter(RowLayout.of(SOURCE));
    writer.begin(EVENT_TIME_MICROS, 1);
    values.forEach((name, value) -> writer.setValue(SOURCE.findColumnIndex(name), value));
    int length = writer.finish();
    byte[] shifted = new byte[length + 3];
    System.arraycopy(writer.getBuffer(), 0, shifted, 3, length);
    int outputLength = evaluator.apply(shifted, 3, length);
    return Arrays.copyOf(evaluator.getOutput(), outputLength);
  }

  static String formatFeature(RowLayout layout, byte[] row, int feature) {
    layout.validate(row, 0, row.length);
    FeatureStatus status = layout.getStatus(row, 0, feature);
    if (status != FeatureStatus.PRESENT) {
      return status.name();
    }
    Object value = layout.getValue(row, 0, feature);
    return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
  }
}
