package dev.genlock.transform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares read-time projection with the CEL runtime's evaluation of the whole view. */
class ViewProjectorTest {
  private static final List<ValueType> TYPES =
      List.of(
          ValueType.BOOL,
          ValueType.INT32,
          ValueType.INT64,
          ValueType.FLOAT32,
          ValueType.FLOAT64,
          ValueType.STRING,
          ValueType.LIST_FLOAT32);
  private static final List<FeatureDefinition> COSTLY_FEATURES =
      List.of(
          FeatureDefinition.of("f", ValueType.STRING, "x_string + 'suffix'"),
          FeatureDefinition.of("f", ValueType.STRING, "string(7 / x_int32)"),
          FeatureDefinition.of("f", ValueType.STRING, "x_bool ? null : null"),
          FeatureDefinition.of("f", ValueType.INT32, "size(x_string) / x_int32"),
          FeatureDefinition.of("f", ValueType.BOOL, "x_string.startsWith('a')"),
          FeatureDefinition.of("f", ValueType.FLOAT64, "math.abs(x_float64)"),
          FeatureDefinition.of("f", ValueType.LIST_FLOAT32, "[x_float32, 1.0]"));

  private final Random random = new Random(20270108);
  private final ExpressionGenerator generator = new ExpressionGenerator(random);
  private final long[] scratch = ViewProjector.createScratch();

  @Test
  void givesTheSameBytesAsTheCelRuntime() {
    for (int i = 0; i < 120; i++) {
      SourceDefinition source = generateSource(i % 10 == 0 ? 150 : random.nextInt(12));
      ViewDefinition view = generateView(source, i % 10 == 0 ? 140 : 1 + random.nextInt(12));
      ViewTransform transform = ViewTransform.compile(view);
      TransformEvaluator reference = createCelEvaluator(view, transform);
      for (int j = 0; j < 30; j++) {
        byte[] row = generateRow(transform.getSourceLayout(), i % 10 == 1 ? 400_000 : 300);
        reference.apply(row, 0, row.length);
        BitSet selection = generateSelection(view.features().size());
        assertArrayEquals(
            selectFeatures(transform.getOutputLayout(), reference.getOutput(), selection),
            project(transform.createProjector(selection), addStoredColumns(transform, row)),
            () -> selection + " of " + view.features());
      }
    }
  }

  @Test
  void refusesARowOfAnotherSourceOrWithoutAStoredColumn() {
    ViewTransform transform = compile(generateSource(0), COSTLY_FEATURES.subList(0, 1));
    ViewProjector projector = transform.createProjector(BitSet.valueOf(new long[] {1}));
    RowWriter writer = new RowWriter(transform.getSourceLayout());
    writer.begin(1, 2);
    byte[] incomplete = writer.toByteArray();
    byte[] foreign = addStoredColumns(transform, incomplete);
    foreign[RowHeader.TAG_OFFSET]++;

    for (byte[] row : List.of(incomplete, foreign)) {
      byte[] padded = Arrays.copyOf(row, row.length + ViewProjector.PADDING);
      assertThat(projector.project(padded, 0, row.length, new byte[100], 0, scratch))
          .isEqualTo(ViewProjector.UNREADABLE_ROW);
    }
  }

  @Test
  void storesOnlyCostlyFeaturesAndSharesThemAcrossRenamesAndReorders() {
    SourceDefinition source = generateSource(0);
    FeatureDefinition copy = FeatureDefinition.of("f", ValueType.STRING, "x_string");
    FeatureDefinition cheap = FeatureDefinition.of("f", ValueType.INT64, "x_int64 * 2");
    FeatureDefinition large =
        FeatureDefinition.of("f", ValueType.INT64, "x_int64" + " + 1".repeat(32));
    FeatureDefinition costly = COSTLY_FEATURES.getFirst();

    assertThat(listColumnIds(compile(source, List.of(copy, cheap)))).isEmpty();
    assertThat(listColumnIds(compile(source, List.of(copy, large, costly))))
        .hasSize(2)
        .isEqualTo(listColumnIds(compile(source, List.of(costly, cheap, large))));
    // Two costly features halve each one's step limit, which can change a value.
    assertThat(listColumnIds(compile(source, List.of(costly, costly))))
        .hasSize(1)
        .isNotEqualTo(listColumnIds(compile(source, List.of(costly))));
  }

  private static List<Long> listColumnIds(ViewTransform transform) {
    return transform.getStoredColumns().stream().map(StoredColumn::getId).toList();
  }

  private static ViewTransform compile(SourceDefinition source, List<FeatureDefinition> features) {
    return ViewTransform.compile(createView(source, features));
  }

  private static ViewDefinition createView(
      SourceDefinition source, List<FeatureDefinition> features) {
    List<FeatureDefinition> named = new ArrayList<>();
    for (FeatureDefinition feature : features) {
      named.add(
          FeatureDefinition.of("f" + named.size(), feature.type(), feature.expression())
              .withStoredDialect(feature.getEffectiveDialect()));
    }
    return new ViewDefinition("v", source, named, null, null, null);
  }

  private static TransformEvaluator createCelEvaluator(
      ViewDefinition view, ViewTransform transform) {
    List<FeatureProgram> programs = new ArrayList<>();
    List<FeatureProgram> interpreted = new ArrayList<>();
    for (FeatureDefinition feature : view.features()) {
      programs.add(
          FeatureCompiler.compile(
              Scope.of(view.source()), transform.getSourceLayout(), feature, false));
      interpreted.add(
          programs.getLast() instanceof FeatureProgram.Primitive
              ? FeatureCompiler.compileForInterpreter(
                  Objects.requireNonNull(
                      FeatureCompiler.check(
                          Scope.of(view.source()), feature, feature.getEffectiveDialect(), 0)))
              : programs.getLast());
    }
    return new TransformEvaluator(
        transform.getSourceLayout(),
        transform.getOutputLayout(),
        interpreted,
        CostMeter.computeStepLimits(programs));
  }

  private static byte[] addStoredColumns(ViewTransform transform, byte[] row) {
    if (RowHeader.isTombstone(row, 0)) {
      return row;
    }
    DerivedColumnWriter writer = new DerivedColumnWriter();
    writer.begin(row, 0, row.length);
    for (StoredColumn column : transform.getStoredColumns()) {
      TransformEvaluator evaluator = column.createEvaluator();
      evaluator.apply(row, 0, row.length);
      writer.addColumn(column.getId(), column.getLayout(), evaluator.getOutput(), 0);
    }
    int length = writer.finish();
    return Arrays.copyOf(writer.getBuffer(), length);
  }

  /** Projects between arrays that hold random bytes, and grows the output until the row fits. */
  private byte[] project(ViewProjector projector, byte[] row) {
    boolean loadsInputs = random.nextBoolean();
    int offset = loadsInputs ? 0 : 3;
    byte[] input = generateBytes(offset + row.length + ViewProjector.PADDING);
    if (loadsInputs) {
      projector.loadInputs(
          (start, end) -> System.arraycopy(row, start, input, start, end - start),
          input,
          row.length);
    } else {
      System.arraycopy(row, 0, input, offset, row.length);
    }
    for (int capacity = 1 + random.nextInt(64); ; capacity += 1 + capacity / 4) {
      byte[] output = generateBytes(5 + capacity);
      byte[] prefix = Arrays.copyOf(output, 5);
      int length = projector.project(input, offset, row.length, output, 5, scratch);
      assertThat(output).startsWith(prefix);
      if (length != ViewProjector.OUTPUT_FULL) {
        return Arrays.copyOfRange(output, 5, 5 + length);
      }
    }
  }

  private byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) random.nextInt());
    return bytes;
  }

  private static byte[] selectFeatures(RowLayout whole, byte[] row, BitSet selection) {
    RowWriter writer = new RowWriter(whole.selectColumns(selection));
    if (RowHeader.isTombstone(row, 0)) {
      writer.writeTombstone(RowHeader.getEventTimeMicros(row, 0), 0);
      return writer.toByteArray();
    }
    writer.begin(RowHeader.getEventTimeMicros(row, 0), 0);
    int column = 0;
    for (int feature : selection.stream().toArray()) {
      writer.copyColumn(column, whole, row, 0, feature);
      if (whole.isError(row, 0, feature)) {
        writer.setError(column);
      }
      column++;
    }
    return writer.toByteArray();
  }

  private BitSet generateSelection(int featureCount) {
    BitSet selection = new BitSet();
    double share = generator.choose(List.of(0.1, 0.5, 0.9, 1.0));
    IntStream.range(0, featureCount)
        .filter(_ -> random.nextDouble() < share)
        .forEach(selection::set);
    selection.set(random.nextInt(featureCount));
    return selection;
  }

  private SourceDefinition generateSource(int extraColumnCount) {
    List<ColumnDefinition> columns = new ArrayList<>();
    for (ValueType type : TYPES) {
      columns.add(ColumnDefinition.of(type.isList() ? "x_list" : "x_" + type, type));
    }
    for (int i = 0; i < extraColumnCount; i++) {
      columns.add(ColumnDefinition.of("c" + i, generator.choose(TYPES)));
    }
    Collections.shuffle(columns, random);
    return new SourceDefinition(
        "s", List.of(), "time", null, columns, InitialLoad.NONE, null, null, null);
  }

  /** Features mostly follow the order of the columns, so that moves are merged. */
  private ViewDefinition generateView(SourceDefinition source, int featureCount) {
    List<FeatureDefinition> features = new ArrayList<>();
    int jumpOdds = generator.choose(List.of(1, 4, 1000));
    for (int column = 0; features.size() < featureCount; column++) {
      column = random.nextInt(jumpOdds) == 0 ? random.nextInt(1000) : column;
      ColumnDefinition copied = source.columns().get(column % source.columns().size());
      ValueType type = copied.type();
      FeatureDefinition feature =
          switch (random.nextInt(12)) {
            case 0 -> generator.choose(COSTLY_FEATURES);
            case 3, 4 ->
                FeatureDefinition.of(
                    "f",
                    random.nextBoolean() ? ValueType.FLOAT32 : ValueType.FLOAT64,
                    generator.generateLinearForm());
            case 1, 2 ->
                FeatureDefinition.of(
                    "f",
                    type,
                    type.isFixedWidth()
                        ? generator.generateExpression(type, random.nextInt(5))
                        : copied.name());
            default -> FeatureDefinition.of("f", type, copied.name());
          };
      features.add(feature.withStoredDialect(1 + random.nextInt(Dialects.LATEST)));
    }
    return createView(source, features);
  }

  private byte[] generateRow(RowLayout layout, int maxTextLength) {
    RowWriter writer = new RowWriter(layout);
    if (random.nextInt(20) == 0) {
      writer.writeTombstone(random.nextInt(), random.nextInt());
      return writer.toByteArray();
    }
    writer.begin(random.nextInt(), random.nextInt());
    for (int column = 0; column < layout.getColumnCount(); column++) {
      boolean isLong = layout.getName(column).equals("x_string");
      writer.setValue(column, generateValue(layout.getType(column), isLong ? maxTextLength : 9));
    }
    return writer.toByteArray();
  }

  private @Nullable Object generateValue(ValueType type, int maxTextLength) {
    if (type.isFixedWidth()) {
      return generator.generateValue(type);
    } else if (random.nextInt(8) == 0) {
      return null;
    }
    return type == ValueType.STRING
        ? generator.choose(List.of("a", "b")).repeat(random.nextInt(maxTextLength))
        : Collections.nCopies(random.nextInt(4), random.nextFloat());
  }
}
