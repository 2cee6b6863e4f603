package dev.genlock.transform;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.cel.checker.CelCheckerBuilder;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelIssue;
import dev.cel.common.CelMutableAst;
import dev.cel.common.CelSourceLocation;
import dev.cel.common.CelValidationException;
import dev.cel.common.CelVarDecl;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import dev.cel.common.types.CelTypes;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.runtime.CelEvaluationException;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Type-checks one feature against its {@link Scope} and plans its evaluation. */
final class FeatureCompiler {
  private FeatureCompiler() {}

  /** Compiles every feature of the generation {@code view}, or throws for the first invalid one. */
  static List<FeatureProgram> compileAll(
      FeatureView view, Scope scope, RowLayout layout, boolean hasRelease1Limits) {
    return compileAll(view, view.features(), scope, layout, hasRelease1Limits);
  }

  /** Compiles {@code features}, which belong to {@code view}. */
  static List<FeatureProgram> compileAll(
      FeatureView view,
      List<FeatureDefinition> features,
      Scope scope,
      RowLayout layout,
      boolean hasRelease1Limits) {
    List<FeatureProgram> programs = new ArrayList<>();
    for (FeatureDefinition feature : features) {
      try {
        programs.add(compile(scope, layout, feature, hasRelease1Limits));
      } catch (GenlockException e) {
        throw e.withContext("view " + view.name() + ", feature " + feature.name());
      }
    }
    return programs;
  }

  static FeatureProgram compile(
      Scope scope, RowLayout layout, FeatureDefinition feature, boolean hasRelease1Limits) {
    // The fingerprint covers only the canonical text, so the values must depend on nothing else.
    FeatureDefinition canonical =
        feature.expression() == null
            ? feature
            : new FeatureDefinition(
                feature.name(),
                feature.type(),
                null,
                feature.toCanonicalExpression(),
                null,
                null,
                feature.length());
    CheckedExpression expression =
        check(scope, canonical, feature.getEffectiveDialect(), Integer.MAX_VALUE);
    if (expression == null) {
      return new FeatureProgram.Copy(scope.findColumnIndex(feature.toCanonicalExpression()));
    }
    if (hasRelease1Limits) {
      expression = expression.withAst(DialectOverrides.bindAcceptedPatterns(expression.ast()));
    }
    FeatureProgram primitive = PrimitiveCompiler.compile(expression, layout, feature.type());
    return primitive == null ? compileForInterpreter(expression) : primitive;
  }

  static FeatureProgram compileForInterpreter(CheckedExpression expression) {
    try {
      return new FeatureProgram.Interpreted(
          CelEnvironment.RUNTIME.createProgram(expression.ast()),
          CostPlan.create(expression.ast()),
          expression.variables(),
          expression.requiredColumns(),
          expression.dialect() >= Dialects.MISSING_KEYS_AND_ZEROS);
    } catch (CelEvaluationException e) {
      throw invalidArgument(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Type-checks {@code feature} in {@code dialect}, or returns null if it copies a column.
   *
   * @param maxEmptyLiteralCount each [] or {} adds a type variable, which can double the size of
   *     the types that the checker builds
   */
  static @Nullable CheckedExpression check(
      Scope scope, FeatureDefinition feature, int dialect, int maxEmptyLiteralCount) {
    Dialects.checkSupported(dialect);
    String text = feature.toCanonicalExpression();
    int column = scope.findColumnIndex(text);
    if (column >= 0 && scope.columns().get(column).type() == feature.type()) {
      Integer columnLength = scope.columns().get(column).length();
      if (feature.length() == null || feature.length().equals(columnLength)) {
        return null;
      } else if (columnLength != null) {
        throw invalidArgument(
            "it has length %d, but %s has length %d"
                .formatted(feature.length(), text, columnLength));
      }
    }
    String original = feature.expression();
    if (original == null && column < 0 && !text.equals(scope.timeName())) {
      throw invalidArgument(
          "it has no expression and no column of that name; " + scope.describeVariables());
    }
    try {
      return checkExpression(
          scope, original == null ? text : original, feature.type(), dialect, maxEmptyLiteralCount);
    } catch (GenlockException e) {
      throw original == null ? e : e.withContext("expression " + formatValue(original));
    }
  }

  private static CheckedExpression checkExpression(
      Scope scope, String text, ValueType type, int dialect, int maxEmptyLiteralCount) {
    try {
      CelMutableAst parsed = CelMutableAst.fromCelAst(CelEnvironment.PARSER.parse(text).getAst());
      NullRewriter rewriter = new NullRewriter(scope, parsed.expr(), dialect);
      Map<String, Variable> variables = rewriter.getVariables();
      CelAbstractSyntaxTree unchecked = parsed.toParsedAst(true);
      // A loop that doubles a value also doubles its type, so the checker must not see one.
      LoopRules.check(unchecked);
      List<CelExpr> nodes = CallSite.streamNodes(unchecked.getExpr()).toList();
      if (nodes.stream().filter(FeatureCompiler::isEmptyLiteral).count() > maxEmptyLiteralCount) {
        throw GenlockException.limitExceeded(
            "it has more than " + maxEmptyLiteralCount + " empty lists and maps");
      }
      CelAbstractSyntaxTree ast = checkTypes(unchecked, variables);
      if (ComparisonRewriter.rewrite(parsed, ast)) {
        ast = checkTypes(parsed.toParsedAst(true), variables);
      }
      checkResultType(ast, ast.getExpr(), type);
      LoopRules.check(ast);
      DialectOverrides.Result corrected = DialectOverrides.bindCalls(ast, dialect);
      return new CheckedExpression(
          corrected.ast(),
          variables,
          rewriter.getRequiredColumns(),
          dialect >= Dialects.MISSING_KEYS_AND_ZEROS && mayMissKeyAfterNull(nodes, rewriter)
              ? Dialects.MISSING_KEYS_AND_ZEROS
              : Math.max(corrected.dialect(), rewriter.getUsedDialect()),
          nodes.size());
    } catch (CelValidationException e) {
      throw invalidArgument(describeIssue(scope, e.getErrors().get(0)));
    }
  }

  /** Returns whether the expression can pass over a null with && or ||, and then read a map. */
  private static boolean mayMissKeyAfterNull(List<CelExpr> nodes, NullRewriter rewriter) {
    Set<String> functions =
        nodes.stream().map(node -> node.callOrDefault().function()).collect(Collectors.toSet());
    Set<Kind> kinds = nodes.stream().map(CelExpr::getKind).collect(Collectors.toSet());
    return kinds.contains(Kind.MAP)
        && (functions.contains("_[_]") || kinds.contains(Kind.SELECT))
        && (functions.contains("_&&_") || functions.contains("_||_"))
        && rewriter.readsOptionalColumn();
  }

  private static boolean isEmptyLiteral(CelExpr expr) {
    return (expr.getKind() == Kind.LIST && expr.list().elements().isEmpty())
        || (expr.getKind() == Kind.MAP && expr.map().entries().isEmpty());
  }

  private static CelAbstractSyntaxTree checkTypes(
      CelAbstractSyntaxTree parsed, Map<String, Variable> variables) throws CelValidationException {
    CelCheckerBuilder checker = CelEnvironment.createCheckerBuilder(parsed);
    checker.addVarDeclarations(
        CelVarDecl.newVarDeclaration(NullRewriter.NULL_RESULT, SimpleType.DYN));
    variables.forEach(
        (name, variable) ->
            checker.addVarDeclarations(
                CelVarDecl.newVarDeclaration(name, CelEnvironment.toCelType(variable.type()))));
    return checker.build().check(parsed).getAst();
  }

  /** Checks each branch separately, because a null branch makes the whole expression dyn. */
  private static void checkResultType(CelAbstractSyntaxTree ast, CelExpr expr, ValueType type) {
    if (expr.getKind() == Kind.CALL && expr.call().function().equals(NullRewriter.CONDITIONAL)) {
      checkResultType(ast, expr.call().args().get(1), type);
      checkResultType(ast, expr.call().args().get(2), type);
      return;
    }
    CelType actual = ast.getTypeOrThrow(expr.id());
    CelType expected = CelEnvironment.toCelType(type);
    if (!isCompatible(expected, actual)) {
      String hint =
          expected instanceof ListType
              ? ""
              : "; change the type, or convert with "
                  + CelTypes.format(expected).replace("google.protobuf.Timestamp", "timestamp")
                  + "(...)";
      throw invalidArgument(
          "the result has type "
              + CelTypes.format(actual)
              + ", but the feature has type "
              + type
              + hint);
    }
  }

  private static boolean isCompatible(CelType expected, CelType actual) {
    if (expected instanceof ListType expectedList && actual instanceof ListType actualList) {
      return isCompatible(expectedList.elemType(), actualList.elemType());
    }
    return actual.kind() == CelKind.DYN || actual.kind() == expected.kind();
  }

  private static String describeIssue(Scope scope, CelIssue issue) {
    String message = issue.getMessage().replaceAll(" \\((candidates:|in container).*", "");
    CelSourceLocation location = issue.getSourceLocation();
    if (location.getColumn() >= 0) {
      message += " at " + location.getLine() + ":" + (location.getColumn() + 1);
    }
    if (message.contains("(int, double)") || message.contains("(double, int)")) {
      return message + "; CEL does not mix int and double, so write double(cents) / 100.0";
    }
    return message.startsWith("undeclared reference")
        ? message + "; " + scope.describeVariables()
        : message;
  }
}
