package dev.genlock.gateway.http;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  @Test
  void oversizedRequestIsRejectedOnlyWhileOthersAreInProgress() {
    MemoryBudget budget = new MemoryBudget(1 << 20);
    MemoryBudget.Reservation small = budget.createReservation();
    MemoryBudget.Reservation large = budget.createReservation();
    small.growTo(1);
    large.growTo(1 << 19);

    GenlockException error = assertThrows(GenlockException.class, () -> large.growTo(1 << 30));
    assertEquals(ErrorCode.OVERLOADED, error.getCode());
    small.release();
    assertDoesNotThrow(() -> large.growTo(1 << 30));
    assertThrows(GenlockException.class, () -> small.growTo(1));
    large.release();
    assertDoesNotThrow(() -> small.growTo(1 << 20));
  }
}
