package dev.genlock.transform;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelSource;
import dev.cel.common.ast.CelExpr;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.Program;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Calls the CEL library's implementation of one function, which it offers only to programs. */
final class LibraryCall {
  private static final List<String> OPERAND_NAMES = List.of("a", "b", "c");

  private final Program program;

  LibraryCall(CelRuntime library, String function, int operandCount) {
    List<CelExpr> operands =
        IntStream.range(0, operandCount)
            .mapToObj(index -> CelExpr.ofIdent(index + 2L, OPERAND_NAMES.get(index)))
            .toList();
    CelExpr call =
        CelExpr.newBuilder()
            .setId(1)
            .setCall(CelExpr.CelCall.newBuilder().setFunction(function).addArgs(operands).build())
            .build();
    try {
      program =
          library.createProgram(
              CelAbstractSyntaxTree.newParsedAst(call, CelSource.newBuilder().build()));
    } catch (CelEvaluationException e) {
      throw new IllegalStateException("the CEL library has no function " + function, e);
    }
  }

  Object evaluate(Object[] operands) throws CelEvaluationException {
    return program.eval(name -> Optional.of(operands[OPERAND_NAMES.indexOf(name)]));
  }
}
