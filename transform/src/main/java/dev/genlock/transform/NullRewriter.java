package dev.genlock.transform;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExpr.CelMutableComprehension;
import dev.cel.common.ast.CelMutableExpr.CelMutableIdent;
import dev.genlock.core.definition.Dialects;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

  private final Scope scope;
  private final int dialect;
  private final boolean distinguishesColumns;
  private final Map<String, Variable> variables = new LinkedHashMap<>();
  private final SortedSet<Integer> requiredColumns = new TreeSet<>();
  private final List<String> loopVariables = new ArrayList<>();

  /** Columns whose null gives other values in earlier dialects, unless they are required. */
  private final Set<Integer> ambiguousColumns = new HashSet<>();

  /** The latest dialect that a called function, or the kind of view, needs. */
  private int requiredDialect;

  NullRewriter(Scope scope, CelMutableExpr root, int dialect) {
    this.scope = scope;
    this.dialect = dialect;
    requiredDialect = scope.namespaces().isEmpty() ? Dialects.FIRST : Dialects.NUMERIC_FUNCTIONS;
    distinguishesColumns = dialect >= Dialects.DISTINCT_COLUMN_NAMES;
    rewrite(root, true, true);
  }

  /** Returns the earliest dialect in which the identifiers have the same effect. */
  int getUsedDialect() {
    return Math.max(
        requiredDialect,
        requiredColumns.containsAll(ambiguousColumns)
            ? Dialects.FIRST
            : Dialects.DISTINCT_COLUMN_NAMES);
  }

  /** Returns whether the value of a column is read, whose null need not make the result null. */
  boolean readsOptionalColumn() {
    return variables.values().stream()
        .anyMatch(
            variable ->
                variable.kind() == Variable.Kind.COLUMN
                    && !requiredColumns.contains(variable.column()));
  }

  static boolean isTypeName(String name) {
    return TYPE_NAMES.contains(name);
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
        boolean isQualified = findVariableName(expr) != null;
        if (expr.select().testOnly() && (isQualified || findColumn(expr.select().operand()) >= 0)) {
          throw GenlockException.invalidArgument("has() does not apply to a column; use x != null");
        }
        if (isQualified) {
          addVariable(expr, required);
        } else {
          rewrite(expr.select().operand(), required, false);
        }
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
        loopVariables.remove(loopVariables.size() - 1);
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
    String namespace = resolveNamespace(call);
    if (!distinguishesColumns || namespace == null) {
      call.target().ifPresent(target -> rewrite(target, required, false));
    } else if (required && scope.findColumnIndex(namespace) >= 0) {
      ambiguousColumns.add(scope.findColumnIndex(namespace));
    }
    boolean logical = function.equals("_&&_") || function.equals("_||_");
    for (int i = 0; i < arguments.size(); i++) {
      boolean branch = function.equals(CONDITIONAL) && i > 0;
      rewrite(arguments.get(i), required && !logical && !branch, isResult && branch);
    }
  }

  /**
   * Returns the namespace of a function such as {@code math.sqrt}, or null for any other call.
   *
   * @throws GenlockException if the namespace or the dialect lacks the function
   */
  private @Nullable String resolveNamespace(CelMutableCall call) {
    CelMutableExpr target = call.target().orElse(null);
    if (target == null || target.getKind() != Kind.IDENT) {
      return null;
    }
    String namespace = target.ident().name();
    String name = namespace + "." + call.function();
    List<String> functions = CelEnvironment.listFunctions(namespace);
    if (functions.contains(name)) {
      NumericFunction function = NumericFunction.find(name);
      int firstDialect = function == null ? Dialects.FIRST : function.dialect;
      if (firstDialect > dialect) {
        throw GenlockException.invalidArgument(
            "function %s needs dialect %d, but the feature has dialect %d"
                .formatted(name, firstDialect, dialect));
      }
      requiredDialect = Math.max(requiredDialect, firstDialect);
      return namespace;
    }
    if (!functions.isEmpty()
        && !loopVariables.contains(namespace)
        && scope.findColumnIndex(namespace) < 0
        && !namespace.equals(scope.timeName())) {
      // The parser expands math.least and math.greatest to math.@min and math.@max.
      throw GenlockException.invalidArgument(
          "unknown function %s; expected one of %s"
              .formatted(
                  name,
                  functions.stream()
                      .map(f -> f.replace("@min", "least").replace("@max", "greatest"))
                      .sorted()
                      .collect(Collectors.joining(", "))));
    }
    return null;
  }

  private void addVariable(CelMutableExpr expr, boolean required) {
    String name = findVariableName(expr);
    if (name == null) {
      return;
    }
    boolean isQualified = expr.getKind() == Kind.SELECT;
    int column = scope.findColumnIndex(name);
    Variable variable;
    if (column >= 0) {
      variable = new Variable(Variable.Kind.COLUMN, column, scope.columns().get(column).type());
      if (required) {
        requiredColumns.add(column);
      }
    } else if (name.equals(scope.timeName())) {
      variable = new Variable(Variable.Kind.EVENT_TIME, -1, ValueType.TIMESTAMP);
    } else if (isQualified) {
      throw GenlockException.invalidArgument(
          "undeclared reference to '" + name + "'; " + scope.describeVariables());
    } else {
      return;
    }
    boolean isAmbiguous = column >= 0 && distinguishesColumns && TYPE_NAMES.contains(name);
    if (isAmbiguous) {
      ambiguousColumns.add(column);
    }
    if (isAmbiguous || isQualified) {
      name = "@" + variable.kind() + Math.max(0, column);
      expr.setIdent(CelMutableIdent.create(name));
    }
    variables.put(name, variable);
  }

  /**
   * Returns {@code name} or {@code namespace.name}, or null if {@code expr} is no such variable.
   */
  private @Nullable String findVariableName(CelMutableExpr expr) {
    boolean isQualified = expr.getKind() == Kind.SELECT;
    CelMutableExpr first = isQualified ? expr.select().operand() : expr;
    if (first.getKind() != Kind.IDENT || loopVariables.contains(first.ident().name())) {
      return null;
    }
    String name = first.ident().name();
    if (!isQualified) {
      return name;
    }
    return scope.namespaces().contains(name) ? name + "." + expr.select().field() : null;
  }

  private int findColumn(CelMutableExpr expr) {
    String name = findVariableName(expr);
    return name == null || (expr.getKind() == Kind.SELECT && expr.select().testOnly())
        ? -1
        : scope.findColumnIndex(name);
  }

  private static boolean isNullLiteral(CelMutableExpr expr) {
    return expr.getKind() == Kind.CONSTANT
        && expr.constant().getKind() == CelConstant.Kind.NULL_VALUE;
  }
}
