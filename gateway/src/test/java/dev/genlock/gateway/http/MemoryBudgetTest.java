package dev.genlock.gateway.http;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class MemoryBudgetTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES, 1 << 30);

  @Test
  void oversizedRequestIsRejectedOnlyWhileOtherLargeOnesAreInProgress() {
    MemoryBudget.Reservation other = budget.createReservation();
    MemoryBudget.Reservation large = budget.createReservation();
    budget.createReservation().growTo(1);
    other.growTo(1 << 16);
    large.growTo(1 << 19);

    assertRefused(ErrorCode.OVERLOADED, () -> large.growTo(1 << 30));
    other.release();
    assertDoesNotThrow(() -> large.growTo(1 << 30));
    assertRefused(ErrorCode.OVERLOADED, () -> other.growTo(1 << 16));
    large.release();
    assertDoesNotThrow(() -> other.growTo(CAPACITY_BYTES));
  }

  @Test
  void largeRequestLeavesAnEighthToTheSmallOnes() {
    budget.createReservation().growTo(1 << 30);

    for (int total = 0; total < CAPACITY_BYTES / 8; total += 1024) {
      budget.createReservation().growTo(1024);
    }
    assertRefused(ErrorCode.OVERLOADED, () -> budget.createReservation().growTo(1));
  }

  @Test
  void writesLeaveAQuarterToOtherRequests() {
    List<MemoryBudget.Reservation> writes = new ArrayList<>();
    for (int total = 0; total < CAPACITY_BYTES / 4 * 3; total += 1024) {
      MemoryBudget.Reservation write = budget.createReservation();
      write.markAsWrite();
      write.growTo(1024);
      writes.add(write);
    }
    MemoryBudget.Reservation request = budget.createReservation();

    request.growTo(CAPACITY_BYTES / 4);
    assertRefused(ErrorCode.OVERLOADED, request::markAsWrite);
    writes.forEach(MemoryBudget.Reservation::release);
    assertDoesNotThrow(() -> request.growTo(1 << 30));
  }

  @Test
  void largeWriteLeavesAnEighthOfThePartForWritesToTheSmallOnes() {
    MemoryBudget.Reservation large = startWrite(1 << 30);

    for (int total = 0; total < CAPACITY_BYTES / 4 * 3 / 8; total += 1024) {
      startWrite(1024);
    }
    assertRefused(ErrorCode.OVERLOADED, () -> startWrite(1));
    assertDoesNotThrow(() -> budget.createReservation().growTo(1024));
    large.release();
    assertDoesNotThrow(() -> startWrite(1 << 30));
  }

  @Test
  void largeAndSmallWritesTogetherLeaveAnEighthToSmallReads() {
    startWrite(1 << 30);
    assertRefused(
        ErrorCode.OVERLOADED,
        () -> {
          for (int total = 0; total < CAPACITY_BYTES; total += 1024) {
            startWrite(1024);
          }
        });

    for (int total = 0; total < CAPACITY_BYTES / 8; total += 1024) {
      assertDoesNotThrow(
          () -> budget.createReservation().growTo(1024), "after " + total + " bytes");
    }
  }

  @Test
  void largestWriteExcludesOtherLargeRequestsAndReturnsExactlyItsShare() {
    MemoryBudget.Reservation write = startWrite(CAPACITY_BYTES / 16 * 13);
    write.growTo(1 << 30);
    assertRefused(ErrorCode.OVERLOADED, () -> budget.createReservation().growTo(1 << 14));
    write.release();
    write.release();

    for (int total = 0; total < CAPACITY_BYTES; total += 1024) {
      budget.createReservation().growTo(1024);
    }
    assertRefused(ErrorCode.OVERLOADED, () -> budget.createReservation().growTo(1));
  }

  private MemoryBudget.Reservation startWrite(long byteCount) {
    MemoryBudget.Reservation write = budget.createReservation();
    write.markAsWrite();
    write.growTo(byteCount);
    return write;
  }

  @Test
  void addedBytesCountBeyondTheEstimateUntilTheRelease() {
    MemoryBudget.Reservation reply = budget.createReservation();
    reply.growTo(1 << 18);
    reply.addBytes(1 << 18);

    assertRefused(ErrorCode.OVERLOADED, () -> budget.createReservation().growTo(1 << 19));
    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> reply.addBytes(1 << 30));
    reply.release();
    assertDoesNotThrow(() -> budget.createReservation().growTo(CAPACITY_BYTES));
  }

  private static void assertRefused(ErrorCode expectedCode, Executable reservation) {
    assertEquals(expectedCode, assertThrows(GenlockException.class, reservation).getCode());
  }
}
