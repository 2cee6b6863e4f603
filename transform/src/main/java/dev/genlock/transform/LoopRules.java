package dev.genlock.transform;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelKind;
import dev.genlock.core.error.GenlockException;
import java.util.EnumSet;
import java.util.Set;

/**
 * Rejects loop bodies that build larger values from their element. A chain such as {@code xs.map(x,
 * x + x).map(x, x + x)} grows exponentially in few iterations, so the iteration limit misses it.
 */
final class LoopRules {
  private static final Set<CelKind> FIXED_SIZE_KINDS =
      EnumSet.of(CelKind.INT, CelKind.UINT, CelKind.DOUBLE, CelKind.TIMESTAMP, CelKind.DURATION);

  private LoopRules() {}

  /** Concatenation is recognized only if {@code ast} is type-checked. */
  static void check(CelAbstractSyntaxTree ast) {
    CelNavigableAst.fromAst(ast)
        .getRoot()
        .allNodes()
        .filter(node -> node.getKind() == Kind.COMPREHENSION)
        .map(node -> node.expr().comprehension())
        .forEach(
            loop -> checkBody(ast, loop.accuVar(), CelNavigableExpr.fromExpr(loop.loopStep())));
  }

  private static void checkBody(
      CelAbstractSyntaxTree ast, String accumulator, CelNavigableExpr node) {
    CelExpr expr = node.expr();
    if (expr.getKind() == Kind.CALL && expr.call().function().equals("_+_")) {
      CelExpr left = expr.call().args().get(0);
      CelExpr right = expr.call().args().get(1);
      if (left.getKind() == Kind.IDENT
          && left.ident().name().equals(accumulator)
          && right.getKind() == Kind.LIST) {
        // This is how map and filter append one element to their result.
        for (CelExpr element : right.list().elements()) {
          checkBody(ast, accumulator, CelNavigableExpr.fromExpr(element));
        }
        return;
      }
      if (ast.isChecked() && !FIXED_SIZE_KINDS.contains(ast.getTypeOrThrow(expr.id()).kind())) {
        throw createError("concatenate values");
      }
    } else if (expr.getKind() == Kind.COMPREHENSION) {
      throw createError("contain another loop");
    } else if ((expr.getKind() == Kind.LIST || expr.getKind() == Kind.MAP)
        && node.descendants().anyMatch(child -> child.getKind() == Kind.IDENT)) {
      throw createError("build a list or map from variables");
    }
    node.children().forEach(child -> checkBody(ast, accumulator, child));
  }

  private static GenlockException createError(String action) {
    return GenlockException.invalidArgument(
        "the body of map, filter, all, exists or exists_one cannot " + action);
  }
}
