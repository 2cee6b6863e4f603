package dev.genlock.core.error;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ErrorCodeTest {
  @Test
  void wireNumbersAreUnique() {
    for (ErrorCode code : ErrorCode.values()) {
      assertEquals(code, ErrorCode.fromWireNumber(code.getWireNumber()));
    }
  }

  @Test
  void unknownWireNumberIsInternal() {
    for (int wireNumber : new int[] {-1, 0, 127, 1000}) {
      assertEquals(ErrorCode.INTERNAL, ErrorCode.fromWireNumber(wireNumber));
    }
  }
}
