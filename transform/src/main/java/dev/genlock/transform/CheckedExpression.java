package dev.genlock.transform;

import dev.cel.common.CelAbstractSyntaxTree;
import java.util.Map;

/**
 * A type-checked expression, bound to the functions of its dialect.
 *
 * @param requiredColumns if one of them is null, so is the result
 * @param dialect the earliest dialect in which the expression has the same values
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record CheckedExpression(
    CelAbstractSyntaxTree ast,
    Map<String, Variable> variables,
    int[] requiredColumns,
    int dialect,
    int nodeCount) {
  CheckedExpression withAst(CelAbstractSyntaxTree newAst) {
    return new CheckedExpression(newAst, variables, requiredColumns, dialect, nodeCount);
  }
}
