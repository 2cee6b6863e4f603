package dev.genlock.harness.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.harness.history.StateSearch.Action;
import dev.genlock.harness.history.StateSearch.Mismatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A register whose value can expire, with many writes of unknown outcome. */
class StateSearchTest {
  private static final int WRITE_COUNT = 40;
  private static final Operation OPERATION =
      new Operation("caller", 0, 0, new Operation.QuietPeriod(), null);

  private final List<Action<Register>> actions = new ArrayList<>();

  private record Register(int value, int expiredValue) {
    List<Register> writeValue(int newValue) {
      return List.of(
          newValue > Math.max(value, expiredValue) ? new Register(newValue, expiredValue) : this);
    }
  }

  @BeforeEach
  void addFailedWrites() {
    for (int number = 1; number <= WRITE_COUNT; number++) {
      int value = number;
      actions.add(
          new Action<>(OPERATION, 0, Long.MAX_VALUE, 0L, (state, _) -> state.writeValue(value)));
    }
  }

  @Test
  void keepsOneStateForEachValue() {
    addRead(1, WRITE_COUNT + 1);
    assertThat(findMismatch().states()).hasSize(WRITE_COUNT + 1);
  }

  @Test
  void reportsAValueThatReturnsAfterItsObservedExpiry() {
    addRead(1, 20);
    addRead(2, 0);
    assertThat(findMismatch()).isNull();
    addRead(3, 21);
    assertThat(findMismatch()).isNull();
    actions.removeLast();
    addRead(3, 20);
    assertThat(findMismatch().action()).isSameAs(actions.getLast());
  }

  private void addRead(long nanos, int value) {
    actions.add(
        new Action<>(
            OPERATION,
            nanos,
            nanos,
            null,
            (state, _) -> state.value == value ? List.of(state) : List.of()));
  }

  private Mismatch<Register> findMismatch() {
    return new StateSearch<Register>(
            new Register(0, 0),
            (state, _) -> List.of(new Register(0, Math.max(state.value, state.expiredValue))),
            new StateSearch.Dominance<>(
                state -> new Register(state.value, 0), Register::expiredValue))
        .findMismatch(actions);
  }
}
