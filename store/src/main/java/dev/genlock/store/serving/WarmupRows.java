package dev.genlock.store.serving;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.RowWriter;
import dev.genlock.transform.StoredColumn;
import dev.genlock.transform.TransformEvaluator;
import dev.genlock.transform.ViewTransform;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The view of a {@link JitWarmup}, with each kind of feature, and stored rows of its source. */
final class WarmupRows {
  static final List<FeatureDefinition> FEATURES =
      List.of(
          FeatureDefinition.of("f32", ValueType.FLOAT32, null),
          FeatureDefinition.of("f64", ValueType.FLOAT64, null),
          FeatureDefinition.of("text", ValueType.STRING, null),
          FeatureDefinition.of("label", ValueType.STRING, null),
          FeatureDefinition.of("scaled", ValueType.FLOAT32, "f32 * 2.0 + 1.0"),
          FeatureDefinition.of("ratio", ValueType.FLOAT64, "f64 / double(i32) - f32"),
          FeatureDefinition.of("total", ValueType.INT64, "i64 + int(f64) * 2 - i64 / i32"),
          FeatureDefinition.of("count", ValueType.INT32, "i32 == null || i32 < 0 ? 0 : i32 % 7"),
          FeatureDefinition.of("test", ValueType.BOOL, "!flag && f32 > 0.5"),
          FeatureDefinition.of("suffixed", ValueType.STRING, "text + 'x'"),
          FeatureDefinition.of("length", ValueType.INT64, "size(text)"));

  private static final int ROW_COUNT = 64;
  private static final int MAX_TEXT_LENGTH = 300;

  final ViewTransform transform;
  final List<byte[]> rows;

  WarmupRows(RandomGenerator random) {
    List<ColumnDefinition> columns =
        List.of(
            ColumnDefinition.of("f32", ValueType.FLOAT32),
            ColumnDefinition.of("f64", ValueType.FLOAT64),
            ColumnDefinition.of("i32", ValueType.INT32),
            ColumnDefinition.of("i64", ValueType.INT64),
            ColumnDefinition.of("flag", ValueType.BOOL),
            ColumnDefinition.of("text", ValueType.STRING),
            ColumnDefinition.of("label", ValueType.STRING));
    SourceDefinition source =
        new SourceDefinition(
            "warmup", List.of(), "time", null, columns, InitialLoad.NONE, null, null, null);
    transform =
        ViewTransform.compile(new ViewDefinition("warmup", source, FEATURES, null, null, null));
    rows = Stream.generate(() -> createRow(random)).limit(ROW_COUNT).toList();
  }

  private byte[] createRow(RandomGenerator random) {
    RowWriter writer = new RowWriter(transform.getSourceLayout());
    long eventTimeMicros = random.nextLong(1L << 51);
    long createdTimeMicros = eventTimeMicros + (long) random.nextInt(2) * random.nextInt(1 << 20);
    if (random.nextInt(32) == 0) {
      writer.writeTombstone(eventTimeMicros, createdTimeMicros);
      return writer.toByteArray();
    }
    writer.begin(eventTimeMicros, createdTimeMicros);
    List<Object> values =
        List.of(
            random.nextFloat(),
            random.nextDouble(),
            random.nextInt(-4, 12),
            (long) random.nextInt(),
            random.nextBoolean(),
            "a".repeat(random.nextInt(random.nextInt(16) == 0 ? MAX_TEXT_LENGTH : 16)),
            "label");
    for (int column = 0; column < values.size(); column++) {
      writer.setValue(column, random.nextInt(16) == 0 ? null : values.get(column));
    }
    byte[] row = writer.toByteArray();
    DerivedColumnWriter record = new DerivedColumnWriter();
    record.begin(row, 0, row.length);
    for (StoredColumn column : transform.getStoredColumns()) {
      TransformEvaluator evaluator = column.createEvaluator();
      evaluator.apply(row, 0, row.length);
      record.addColumn(column.getId(), column.getLayout(), evaluator.getOutput(), 0);
    }
    int length = record.finish();
    return Arrays.copyOf(record.getBuffer(), length);
  }
}
