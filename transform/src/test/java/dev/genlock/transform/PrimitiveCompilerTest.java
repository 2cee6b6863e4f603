package dev.genlock.transform;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares the primitive closures with the CEL runtime on random expressions and boundary values.
 */
class PrimitiveCompilerTest {
  private static final List<ValueType> TYPES =
      List.of(
          ValueType.BOOL, ValueType.INT32, ValueType.INT64, ValueType.FLOAT32, ValueType.FLOAT64);
  private static final SourceDefinition SOURCE =
      new SourceDefinition(
          "s",
          List.of(),
          "time",
          null,
          TYPES.stream().map(type -> ColumnDefinition.of("x_" + type, type)).toList(),
          InitialLoad.NONE,
          null,
          null,
          null);
  private static final List<List<Object>> COLUMN_VALUES =
      List.of(
          List.of(true, false),
          List.of(0, 1, -1, 7, Integer.MAX_VALUE, Integer.MIN_VALUE),
          List.of(0L, -1L, 3L, (1L << 53) + 1, Long.MAX_VALUE, Long.MIN_VALUE),
          List.of(0f, -0f, 0.1f, -2.5f, Float.MAX_VALUE, Float.NaN),
          List.of(
              0.0, -0.0, 1.9, -1.9, 0x1p63, -0x1p63, 1e300, Double.NaN, Double.NEGATIVE_INFINITY));

  private final Random random = new Random(20270107);

  @Test
  void givesTheSameBytesAsTheCelRuntime() {
    RowLayout layout = RowLayout.of(SOURCE);
    for (int i = 0; i < 1000; i++) {
      ValueType type = choose(TYPES);
      String text =
          switch (type) {
            case BOOL -> generateBoolean(3);
            case INT32, INT64 -> generateLong(3);
            default -> generateDouble(3);
          };
      FeatureDefinition feature =
          FeatureDefinition.of(
              "f",
              type,
              "%s ? %s : null".formatted(choose(List.of("true", generateBoolean(1))), text));
      FeatureProgram fast = FeatureCompiler.compile(SOURCE, layout, feature);
      assertInstanceOf(FeatureProgram.Primitive.class, fast, text);
      FeatureProgram reference =
          FeatureCompiler.compileForInterpreter(
              Objects.requireNonNull(FeatureCompiler.check(SOURCE, feature, Dialects.LATEST, 0)));
      RowLayout output =
          RowLayout.of(new ViewDefinition("v", SOURCE, List.of(feature), null, null, null));
      for (int j = 0; j < 40; j++) {
        byte[] row = generateRow(layout);
        assertArrayEquals(
            evaluate(layout, output, reference, row),
            evaluate(layout, output, fast, row),
            () -> feature.expression() + " on " + Arrays.toString(row));
      }
    }
  }

  private static byte[] evaluate(
      RowLayout layout, RowLayout output, FeatureProgram program, byte[] row) {
    TransformEvaluator evaluator = new TransformEvaluator(layout, output, List.of(program));
    int length = evaluator.apply(row, 0, row.length);
    return Arrays.copyOf(evaluator.getOutput(), length);
  }

  private byte[] generateRow(RowLayout layout) {
    RowWriter writer = new RowWriter(layout);
    writer.begin(0, 0);
    for (int column = 0; column < TYPES.size(); column++) {
      writer.setValue(column, random.nextInt(8) == 0 ? null : choose(COLUMN_VALUES.get(column)));
    }
    return writer.toByteArray();
  }

  private String generateDouble(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(7)) {
      case 0 -> choose(List.of("x_float32", "x_float64", "0.0", "2.5"));
      case 1 -> "-(" + generateDouble(depth - 1) + ")";
      case 2 -> "double(" + generateLong(depth - 1) + ")";
      case 3 -> formatConditional(depth, generateDouble(depth - 1), generateDouble(depth - 1));
      default -> formatBinary(generateDouble(depth - 1), "+ - * /", generateDouble(depth - 1));
    };
  }

  private String generateLong(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(7)) {
      case 0 -> choose(List.of("x_int32", "x_int64", "0", "3"));
      case 1 -> "-(" + generateLong(depth - 1) + ")";
      case 2 -> "int(" + generateDouble(depth - 1) + ")";
      case 3 -> formatConditional(depth, generateLong(depth - 1), generateLong(depth - 1));
      default -> formatBinary(generateLong(depth - 1), "+ - * / %", generateLong(depth - 1));
    };
  }

  private String generateBoolean(int depth) {
    String comparisons = "< <= > >= == !=";
    return switch (depth == 0 ? 0 : random.nextInt(5)) {
      case 0 -> choose(List.of("x_bool", "(x_int64 == null)", "(x_float64 != null)", "true"));
      case 1 -> "!(" + generateBoolean(depth - 1) + ")";
      case 2 -> formatBinary(generateLong(depth - 1), comparisons, generateLong(depth - 1));
      case 3 -> formatBinary(generateDouble(depth - 1), comparisons, generateDouble(depth - 1));
      default -> formatBinary(generateBoolean(depth - 1), "&& ||", generateBoolean(depth - 1));
    };
  }

  private String formatConditional(int depth, String ifTrue, String ifFalse) {
    return "(%s ? %s : %s)".formatted(generateBoolean(depth - 1), ifTrue, ifFalse);
  }

  private String formatBinary(String left, String operators, String right) {
    return "(%s %s %s)".formatted(left, choose(List.of(operators.split(" "))), right);
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
