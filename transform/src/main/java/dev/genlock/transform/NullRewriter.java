package dev.genlock.transform;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExpr.CelMutableComprehension;
import dev.cel.common.ast.CelMutableExpr.CelMutableIdent;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Removes null from a parsed expression, and collects the variables that it reads.
 *
 * <p>In CEL, {@code x == 5} is false for a null {@code x}, which would turn a missing input into a
 * value. So columns are declared with non-null types, {@code column == null} becomes a variable of
 * its own, and any other read of a null column fails, which the evaluator reports as NULL.
 */
final class NullRewriter {
  /** The identifier that replaces a null result. Its type is dyn, so any branch accepts it. */
  static final String NULL_RESULT = "@null";

  static final String CONDITIONAL = "_?_:_";

  private static final String MATH_NAMESPACE = "math";

  /** The identifiers that CEL evaluates to a type if the variable of that name has no value. */
  private static final Set<String> TYPE_NAMES =
      Set.of(
          "bool",
          "bytes",
          "double",
          "int",
          "list",
          "map",
          "null_type",
          "optional_type",
          "string",
          "type",
          "uint");

  private final SourceDefinition source;
  private final boolean distinguishesColumns;
  private final Map<String, Variable> variables = new LinkedHashMap<>();
  private final SortedSet<Integer> requiredColumns = new TreeSet<>();
  private final List<String> loopVariables = new ArrayList<>();

  /** Columns whose null gives other values in earlier dialects, unless they are required. */
  private final Set<Integer> ambiguousColumns = new HashSet<>();

  NullRewriter(SourceDefinition source, CelMutableExpr root, int dialect) {
    this.source = source;
    distinguishesColumns = dialect >= Dialects.DISTINCT_COLUMN_NAMES;
    rewrite(root, true, true);
  }

  /** Returns the earliest dialect in which the identifiers have the same effect. */
  int getUsedDialect() {
    return requiredColumns.containsAll(ambiguousColumns)
        ? Dialects.FIRST
        : Dialects.DISTINCT_COLUMN_NAMES;
  }

  Map<String, Variable> getVariables() {
    return variables;
  }

  /** Returns the columns that every evaluation needs: if one is null, so is the result. */
  int[] getRequiredColumns() {
    return requiredColumns.stream().mapToInt(Integer::intValue).toArray();
  }

  private void rewrite(CelMutableExpr expr, boolean required, boolean isResult) {
    switch (expr.getKind()) {
      case CONSTANT -> {
        if (isNullLiteral(expr)) {
          if (!isResult) {
            throw GenlockException.invalidArgument(
                "null can only be compared with a column (x == null, x != null) or be the result");
          }
          expr.setIdent(CelMutableIdent.create(NULL_RESULT));
        }
      }
      case IDENT -> addVariable(expr, required);
      case CALL -> rewriteCall(expr, required, isResult);
      case SELECT -> {
        if (expr.select().testOnly() && findColumn(expr.select().operand()) >= 0) {
          throw GenlockException.invalidArgument("has() does not apply to a column; use x != null");
        }
        rewrite(expr.select().operand(), required, false);
      }
      case LIST -> expr.list().elements().forEach(element -> rewrite(element, required, false));
      case MAP ->
          expr.map()
              .entries()
              .forEach(
                  entry -> {
                    rewrite(entry.key(), required, false);
                    rewrite(entry.value(), required, false);
                  });
      case COMPREHENSION -> {
        CelMutableComprehension loop = expr.comprehension();
        rewrite(loop.iterRange(), required, false);
        loopVariables.add(loop.iterVar());
        rewrite(loop.loopStep(), false, false);
        loopVariables.removeLast();
      }
      default -> throw GenlockException.invalidArgument("message literals are not supported");
    }
  }

  private void rewriteCall(CelMutableExpr expr, boolean required, boolean isResult) {
    CelMutableCall call = expr.call();
    String function = call.function();
    List<CelMutableExpr> arguments = call.args();
    if (function.equals("_==_") || function.equals("_!=_")) {
      int nullIndex =
          isNullLiteral(arguments.get(0)) ? 0 : isNullLiteral(arguments.get(1)) ? 1 : -1;
      int column = nullIndex < 0 ? -1 : findColumn(arguments.get(1 - nullIndex));
      if (column >= 0) {
        Variable.Kind kind =
            function.equals("_==_") ? Variable.Kind.IS_NULL : Variable.Kind.IS_NOT_NULL;
        String name = "@" + kind + column;
        variables.put(name, new Variable(kind, column, ValueType.BOOL));
        expr.setIdent(CelMutableIdent.create(name));
        return;
      }
    }
    if (!distinguishesColumns || !hasNamespace(call)) {
      call.target().ifPresent(target -> rewrite(target, required, false));
    } else if (required && source.findColumnIndex(MATH_NAMESPACE) >= 0) {
      ambiguousColumns.add(source.findColumnIndex(MATH_NAMESPACE));
    }
    boolean logical = function.equals("_&&_") || function.equals("_||_");
    for (int i = 0; i < arguments.size(); i++) {
      boolean branch = function.equals(CONDITIONAL) && i > 0;
      rewrite(arguments.get(i), required && !logical && !branch, isResult && branch);
    }
  }

  private static boolean hasNamespace(CelMutableCall call) {
    return call.target()
            .filter(
                target ->
                    target.getKind() == Kind.IDENT && target.ident().name().equals(MATH_NAMESPACE))
            .isPresent()
        && CelEnvironment.isMathFunction(MATH_NAMESPACE + "." + call.function());
  }

  private void addVariable(CelMutableExpr expr, boolean required) {
    String name = expr.ident().name();
    if (loopVariables.contains(name)) {
      return;
    }
    int column = source.findColumnIndex(name);
    if (column >= 0) {
      ValueType type = source.columns().get(column).type();
      if (distinguishesColumns && TYPE_NAMES.contains(name)) {
        ambiguousColumns.add(column);
        name = "@" + Variable.Kind.COLUMN + column;
        expr.setIdent(CelMutableIdent.create(name));
      }
      variables.put(name, new Variable(Variable.Kind.COLUMN, column, type));
      if (required) {
        requiredColumns.add(column);
      }
    } else if (name.equals(source.timestampField())) {
      variables.put(name, new Variable(Variable.Kind.EVENT_TIME, -1, ValueType.TIMESTAMP));
    }
  }

  private int findColumn(CelMutableExpr expr) {
    return expr.getKind() == Kind.IDENT && !loopVariables.contains(expr.ident().name())
        ? source.findColumnIndex(expr.ident().name())
        : -1;
  }

  private static boolean isNullLiteral(CelMutableExpr expr) {
    return expr.getKind() == Kind.CONSTANT
        && expr.constant().getKind() == CelConstant.Kind.NULL_VALUE;
  }
}
