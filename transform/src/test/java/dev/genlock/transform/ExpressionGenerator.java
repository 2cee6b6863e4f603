package dev.genlock.transform;

import dev.genlock.core.definition.ValueType;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Random arithmetic over the columns {@code x_TYPE}, and boundary values for those columns. */
final class ExpressionGenerator {
  static final List<ValueType> TYPES =
      List.of(
          ValueType.BOOL, ValueType.INT32, ValueType.INT64, ValueType.FLOAT32, ValueType.FLOAT64);
  private static final List<List<Object>> COLUMN_VALUES =
      List.of(
          List.of(true, false),
          List.of(0, 1, -1, 7, Integer.MAX_VALUE, Integer.MIN_VALUE),
          List.of(0L, -1L, 3L, (1L << 53) + 1, Long.MAX_VALUE, Long.MIN_VALUE),
          List.of(0f, -0f, 0.1f, -2.5f, Float.MAX_VALUE, Float.NaN),
          List.of(
              0.0, -0.0, 1.9, -1.9, 0x1p63, -0x1p63, 1e300, Double.NaN, Double.NEGATIVE_INFINITY));

  private final Random random;

  ExpressionGenerator(Random random) {
    this.random = random;
  }

  /** Returns an expression of {@code type} that may also give null. */
  String generateExpression(ValueType type, int depth) {
    String text =
        switch (type) {
          case BOOL -> generateBoolean(depth);
          case INT32, INT64 -> generateLong(depth);
          default -> generateDouble(depth);
        };
    return random.nextBoolean() ? text : "%s ? %s : null".formatted(generateBoolean(1), text);
  }

  /** Returns an expression that is a {@link LinearForm}, or nearly one. */
  String generateLinearForm() {
    String text = choose(List.of("x_float32", "x_float64", "double(x_int32)", "double(x_int64)"));
    for (String operators : List.of("* * /", "/", "+ -")) {
      String constant = choose(List.of("0.0", "-0.0", "0.1", "-3.0", "1e39", "1e-320"));
      text =
          switch (random.nextInt(5)) {
            case 0, 1 -> text;
            case 2 -> formatBinary(constant, operators, text);
            default -> formatBinary(text, operators, constant);
          };
    }
    return text;
  }

  @Nullable Object generateValue(ValueType type) {
    return random.nextInt(8) == 0 ? null : choose(COLUMN_VALUES.get(TYPES.indexOf(type)));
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

  <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
