package dev.genlock.transform;

import static dev.genlock.transform.PrimitiveMachine.ADD_DOUBLE;
import static dev.genlock.transform.PrimitiveMachine.CONSTANT_OPERAND;
import static dev.genlock.transform.PrimitiveMachine.DIVIDE_DOUBLE;
import static dev.genlock.transform.PrimitiveMachine.LOAD_FLOAT32;
import static dev.genlock.transform.PrimitiveMachine.LONG_TO_DOUBLE;
import static dev.genlock.transform.PrimitiveMachine.MULTIPLY_DOUBLE;
import static dev.genlock.transform.PrimitiveMachine.RETURN_FLOAT32;
import static dev.genlock.transform.PrimitiveMachine.RETURN_FLOAT64;
import static dev.genlock.transform.PrimitiveMachine.SUBTRACT_DOUBLE;
import static dev.genlock.transform.PrimitiveMachine.encodeInstruction;
import static dev.genlock.transform.PrimitiveMachine.getOpcode;

import org.jspecify.annotations.Nullable;

/**
 * A floating-point feature of the form {@code column * factor / divisor + addend}, such as a change
 * of unit, which {@link ViewProjector} computes without the opcode loop. An absent operation has a
 * constant that changes no bit of any value: 1.0, or -0.0 for the addend.
 */
record LinearForm(int column, double factor, double divisor, double addend) {
  /** Returns null unless {@code program} has this form. */
  static @Nullable LinearForm match(FeatureProgram.Primitive program) {
    long[] code = program.code();
    if (getOpcode(code[0]) > LOAD_FLOAT32 || program.variables().size() != 1) {
      return null;
    }
    int next = getOpcode(code[1]) == LONG_TO_DOUBLE ? 2 : 1;
    double[] constants = {1.0, 1.0, -0.0};
    int[] opcodes = {MULTIPLY_DOUBLE, DIVIDE_DOUBLE, ADD_DOUBLE};
    for (int i = 0; i < opcodes.length; i++) {
      boolean subtracts = opcodes[i] == ADD_DOUBLE && hasConstant(code[next], SUBTRACT_DOUBLE);
      if (subtracts || hasConstant(code[next], opcodes[i])) {
        double constant = Double.longBitsToDouble(code[next + 1]);
        constants[i] = subtracts ? -constant : constant;
        next += 2;
      }
    }
    int lastOpcode = getOpcode(code[next]);
    int column = program.variables().values().iterator().next().column();
    return lastOpcode == RETURN_FLOAT32 || lastOpcode == RETURN_FLOAT64
        ? new LinearForm(column, constants[0], constants[1], constants[2])
        : null;
  }

  private static boolean hasConstant(long instruction, int opcode) {
    return instruction == encodeInstruction(opcode, CONSTANT_OPERAND, 0);
  }
}
