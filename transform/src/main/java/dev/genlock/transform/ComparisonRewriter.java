package dev.genlock.transform;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelMutableAst;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.navigation.CelNavigableMutableAst;
import dev.cel.common.navigation.CelNavigableMutableExpr;
import dev.cel.common.types.CelKind;
import java.util.List;
import java.util.Set;

/**
 * Converts the int operand of a comparison with a double. The CEL library orders such operands with
 * {@link Double#compare}, which would make {@code NaN > 5} and {@code -0.0 < 0} true.
 */
final class ComparisonRewriter {
  private static final Set<String> COMPARISONS = Set.of("_<_", "_<=_", "_>_", "_>=_");

  private ComparisonRewriter() {}

  /** Rewrites {@code parsed} with the types of its checked form; returns whether it changed. */
  static boolean rewrite(CelMutableAst parsed, CelAbstractSyntaxTree checked) {
    List<CelMutableExpr> nodes =
        CelNavigableMutableAst.fromAst(parsed)
            .getRoot()
            .allNodes()
            .map(CelNavigableMutableExpr::expr)
            .toList();
    long maxId = nodes.stream().mapToLong(CelMutableExpr::id).max().orElseThrow();
    long lastId = maxId;
    for (CelMutableExpr node : nodes) {
      if (node.getKind() != Kind.CALL || !COMPARISONS.contains(node.call().function())) {
        continue;
      }
      List<CelMutableExpr> operands = node.call().args();
      List<CelKind> kinds =
          operands.stream().map(operand -> checked.getTypeOrThrow(operand.id()).kind()).toList();
      int index = kinds.indexOf(CelKind.INT);
      if (index >= 0 && kinds.contains(CelKind.DOUBLE)) {
        CelMutableCall conversion = CelMutableCall.create("double", operands.get(index));
        node.call().setArg(index, CelMutableExpr.ofCall(++lastId, conversion));
      }
    }
    return lastId != maxId;
  }
}
