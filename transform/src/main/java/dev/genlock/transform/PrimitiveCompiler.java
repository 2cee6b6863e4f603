package dev.genlock.transform;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.types.CelKind;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the arithmetic, comparisons and conditionals of a type-checked expression to closures
 * over primitives, which read the row directly and allocate nothing.
 *
 * <p>On a null read, an overflow or a division by zero they throw {@link ArithmeticException},
 * which && and || absorb as CEL does. See journal/transform-evaluation.md.
 */
final class PrimitiveCompiler {
  /** Computes one feature and sets it in {@code writer}, or leaves it null. */
  interface FeatureWriter {
    void write(byte[] row, int offset, RowWriter writer, int feature);
  }

  /** The expression needs the value of a null column. */
  static final class NullReadException extends ArithmeticException {
    private static final long serialVersionUID = 1;

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private interface DoubleNode {
    double evaluate(byte[] row, int offset);
  }

  private interface LongNode {
    long evaluate(byte[] row, int offset);
  }

  private interface BooleanNode {
    boolean evaluate(byte[] row, int offset);
  }

  private record Branches<T>(BooleanNode condition, T ifTrue, T ifFalse) {
    T select(byte[] row, int offset) {
      return condition.evaluate(row, offset) ? ifTrue : ifFalse;
    }
  }

  private final CelAbstractSyntaxTree ast;
  private final Map<String, Variable> variables;
  private final RowLayout layout;

  private PrimitiveCompiler(
      CelAbstractSyntaxTree ast, Map<String, Variable> variables, RowLayout layout) {
    this.ast = ast;
    this.variables = variables;
    this.layout = layout;
  }

  /** Returns null if the expression uses anything that only the CEL runtime implements. */
  static @Nullable FeatureWriter compile(
      CelAbstractSyntaxTree ast,
      Map<String, Variable> variables,
      RowLayout layout,
      ValueType type) {
    try {
      return new PrimitiveCompiler(ast, variables, layout).compileResult(ast.getExpr(), type);
    } catch (UnsupportedOperationException e) {
      return null;
    }
  }

  private FeatureWriter compileResult(CelExpr expr, ValueType type) {
    if (expr.getKind() == Kind.IDENT && expr.ident().name().equals(NullRewriter.NULL_RESULT)) {
      return (row, offset, writer, feature) -> {};
    }
    if (getOverload(expr).equals("conditional")) {
      Branches<FeatureWriter> branches =
          compileBranches(expr, branch -> compileResult(branch, type));
      return (row, offset, writer, feature) ->
          branches.select(row, offset).write(row, offset, writer, feature);
    }
    return switch (type) {
      case BOOL -> {
        BooleanNode node = compileBoolean(expr);
        yield (row, offset, writer, feature) ->
            writer.setBoolean(feature, node.evaluate(row, offset));
      }
      case INT32 -> {
        LongNode node = compileLong(expr);
        yield (row, offset, writer, feature) ->
            writer.setInt(feature, Math.toIntExact(node.evaluate(row, offset)));
      }
      case INT64 -> {
        LongNode node = compileLong(expr);
        yield (row, offset, writer, feature) -> writer.setLong(feature, node.evaluate(row, offset));
      }
      case FLOAT32 -> {
        DoubleNode node = compileDouble(expr);
        yield (row, offset, writer, feature) ->
            writer.setFloat(feature, toFloatExact(node.evaluate(row, offset)));
      }
      case FLOAT64 -> {
        DoubleNode node = compileDouble(expr);
        yield (row, offset, writer, feature) ->
            writer.setDouble(feature, node.evaluate(row, offset));
      }
      default -> throw new UnsupportedOperationException();
    };
  }

  private <T> Branches<T> compileBranches(CelExpr conditional, Function<CelExpr, T> compileBranch) {
    return new Branches<>(
        compileBoolean(getArgument(conditional, 0)),
        compileBranch.apply(getArgument(conditional, 1)),
        compileBranch.apply(getArgument(conditional, 2)));
  }

  private DoubleNode compileDouble(CelExpr expr) {
    requireKind(expr, CelKind.DOUBLE);
    if (expr.getKind() == Kind.CONSTANT) {
      double constant = expr.constant().doubleValue();
      return (row, offset) -> constant;
    }
    if (expr.getKind() == Kind.IDENT) {
      int column = getVariable(expr).column();
      return layout.getType(column) == ValueType.FLOAT32
          ? (row, offset) -> layout.getFloat(row, offset, requireValue(row, offset, column))
          : (row, offset) -> layout.getDouble(row, offset, requireValue(row, offset, column));
    }
    String overload = getOverload(expr);
    if (overload.equals("int64_to_double")) {
      LongNode operand = compileLong(getArgument(expr, 0));
      return (row, offset) -> (double) operand.evaluate(row, offset);
    }
    if (overload.equals("conditional")) {
      Branches<DoubleNode> branches = compileBranches(expr, this::compileDouble);
      return (row, offset) -> branches.select(row, offset).evaluate(row, offset);
    }
    DoubleNode a = compileDouble(getArgument(expr, 0));
    if (overload.equals("double_to_double")) {
      return a;
    } else if (overload.equals("negate_double")) {
      return (row, offset) -> -a.evaluate(row, offset);
    }
    DoubleNode b = compileDouble(getArgument(expr, 1));
    return switch (overload) {
      case "add_double" -> (row, offset) -> a.evaluate(row, offset) + b.evaluate(row, offset);
      case "subtract_double" -> (row, offset) -> a.evaluate(row, offset) - b.evaluate(row, offset);
      case "multiply_double" -> (row, offset) -> a.evaluate(row, offset) * b.evaluate(row, offset);
      case "divide_double" -> (row, offset) -> a.evaluate(row, offset) / b.evaluate(row, offset);
      default -> throw new UnsupportedOperationException();
    };
  }

  private LongNode compileLong(CelExpr expr) {
    requireKind(expr, CelKind.INT);
    if (expr.getKind() == Kind.CONSTANT) {
      long constant = expr.constant().int64Value();
      return (row, offset) -> constant;
    }
    if (expr.getKind() == Kind.IDENT) {
      int column = getVariable(expr).column();
      return layout.getType(column) == ValueType.INT32
          ? (row, offset) -> layout.getInt(row, offset, requireValue(row, offset, column))
          : (row, offset) -> layout.getLong(row, offset, requireValue(row, offset, column));
    }
    String overload = getOverload(expr);
    if (overload.equals("double_to_int64")) {
      DoubleNode operand = compileDouble(getArgument(expr, 0));
      return (row, offset) -> truncateToLong(operand.evaluate(row, offset));
    }
    if (overload.equals("conditional")) {
      Branches<LongNode> branches = compileBranches(expr, this::compileLong);
      return (row, offset) -> branches.select(row, offset).evaluate(row, offset);
    }
    LongNode a = compileLong(getArgument(expr, 0));
    if (overload.equals("negate_int64")) {
      return (row, offset) -> Math.negateExact(a.evaluate(row, offset));
    }
    LongNode b = compileLong(getArgument(expr, 1));
    return switch (overload) {
      case "add_int64" ->
          (row, offset) -> Math.addExact(a.evaluate(row, offset), b.evaluate(row, offset));
      case "subtract_int64" ->
          (row, offset) -> Math.subtractExact(a.evaluate(row, offset), b.evaluate(row, offset));
      case "multiply_int64" ->
          (row, offset) -> Math.multiplyExact(a.evaluate(row, offset), b.evaluate(row, offset));
      case "divide_int64" ->
          (row, offset) -> Math.divideExact(a.evaluate(row, offset), b.evaluate(row, offset));
      case "modulo_int64" -> (row, offset) -> a.evaluate(row, offset) % b.evaluate(row, offset);
      default -> throw new UnsupportedOperationException();
    };
  }

  private BooleanNode compileBoolean(CelExpr expr) {
    requireKind(expr, CelKind.BOOL);
    if (expr.getKind() == Kind.CONSTANT) {
      boolean constant = expr.constant().booleanValue();
      return (row, offset) -> constant;
    }
    if (expr.getKind() == Kind.IDENT) {
      int column = getVariable(expr).column();
      return switch (getVariable(expr).kind()) {
        case IS_NULL -> (row, offset) -> layout.isNull(row, offset, column);
        case IS_NOT_NULL -> (row, offset) -> !layout.isNull(row, offset, column);
        default ->
            (row, offset) -> layout.getBoolean(row, offset, requireValue(row, offset, column));
      };
    }
    CelExpr first = getArgument(expr, 0);
    String function = expr.call().function();
    CelKind operandKind = ast.getTypeOrThrow(first.id()).kind();
    if (operandKind == CelKind.DOUBLE) {
      return compareDoubles(function, compileDouble(first), compileDouble(getArgument(expr, 1)));
    } else if (operandKind == CelKind.INT) {
      return compareLongs(function, compileLong(first), compileLong(getArgument(expr, 1)));
    }
    BooleanNode a = compileBoolean(first);
    if (function.equals("!_")) {
      return (row, offset) -> !a.evaluate(row, offset);
    }
    BooleanNode b = compileBoolean(getArgument(expr, 1));
    return switch (function) {
      case "_&&_" -> combineLogically(a, b, false);
      case "_||_" -> combineLogically(a, b, true);
      default -> throw new UnsupportedOperationException();
    };
  }

  /** Either operand gives {@code decisiveValue} even if the other fails; else the first failure. */
  private static BooleanNode combineLogically(BooleanNode a, BooleanNode b, boolean decisiveValue) {
    return (row, offset) -> {
      try {
        if (a.evaluate(row, offset) == decisiveValue) {
          return decisiveValue;
        }
      } catch (ArithmeticException first) {
        try {
          if (b.evaluate(row, offset) == decisiveValue) {
            return decisiveValue;
          }
        } catch (ArithmeticException second) {
          throw first;
        }
        throw first;
      }
      return b.evaluate(row, offset);
    };
  }

  private static BooleanNode compareDoubles(String function, DoubleNode a, DoubleNode b) {
    return switch (function) {
      case "_<_" -> (row, offset) -> a.evaluate(row, offset) < b.evaluate(row, offset);
      case "_<=_" -> (row, offset) -> a.evaluate(row, offset) <= b.evaluate(row, offset);
      case "_>_" -> (row, offset) -> a.evaluate(row, offset) > b.evaluate(row, offset);
      case "_>=_" -> (row, offset) -> a.evaluate(row, offset) >= b.evaluate(row, offset);
      case "_==_" -> (row, offset) -> a.evaluate(row, offset) == b.evaluate(row, offset);
      case "_!=_" -> (row, offset) -> a.evaluate(row, offset) != b.evaluate(row, offset);
      default -> throw new UnsupportedOperationException();
    };
  }

  private static BooleanNode compareLongs(String function, LongNode a, LongNode b) {
    return switch (function) {
      case "_<_" -> (row, offset) -> a.evaluate(row, offset) < b.evaluate(row, offset);
      case "_<=_" -> (row, offset) -> a.evaluate(row, offset) <= b.evaluate(row, offset);
      case "_>_" -> (row, offset) -> a.evaluate(row, offset) > b.evaluate(row, offset);
      case "_>=_" -> (row, offset) -> a.evaluate(row, offset) >= b.evaluate(row, offset);
      case "_==_" -> (row, offset) -> a.evaluate(row, offset) == b.evaluate(row, offset);
      case "_!=_" -> (row, offset) -> a.evaluate(row, offset) != b.evaluate(row, offset);
      default -> throw new UnsupportedOperationException();
    };
  }

  /** Returns {@code column} if it is not null. */
  private int requireValue(byte[] row, int offset, int column) {
    if (layout.isNull(row, offset, column)) {
      throw new NullReadException();
    }
    return column;
  }

  private static float toFloatExact(double value) {
    if (Float.isInfinite((float) value) && Double.isFinite(value)) {
      throw new ArithmeticException("float32 overflow");
    }
    return (float) value;
  }

  private static long truncateToLong(double value) {
    if (Math.abs(value) < 0x1p63) {
      return (long) value;
    }
    throw new ArithmeticException("the value is outside the range of int64");
  }

  private Variable getVariable(CelExpr identifier) {
    return Objects.requireNonNull(variables.get(identifier.ident().name()));
  }

  /** Returns the overload that the type checker chose for a call, or else an empty string. */
  private String getOverload(CelExpr expr) {
    List<String> overloads =
        expr.getKind() == Kind.CALL ? ast.getReferenceOrThrow(expr.id()).overloadIds() : List.of();
    return overloads.size() == 1 ? overloads.getFirst() : "";
  }

  private static CelExpr getArgument(CelExpr expr, int index) {
    if (expr.getKind() != Kind.CALL || index >= expr.call().args().size()) {
      throw new UnsupportedOperationException();
    }
    return expr.call().args().get(index);
  }

  private void requireKind(CelExpr expr, CelKind kind) {
    if (ast.getTypeOrThrow(expr.id()).kind() != kind) {
      throw new UnsupportedOperationException();
    }
  }
}
