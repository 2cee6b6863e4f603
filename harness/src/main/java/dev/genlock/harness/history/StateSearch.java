package dev.genlock.harness.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks that overlapping calls on one object fit a sequential model with states of type {@code S}.
 *
 * <p>It keeps every state that the object can be in, each with the running calls that can have
 * taken effect on the way to it. When a call ends, only the states that it can have preceded
 * remain. A running call may take effect any number of times, as one with retries does. Paths to
 * the same state are merged, which keeps the cost polynomial and never rejects a correct history.
 */
final class StateSearch<S> {
  /** The effect of a call on a state: its possible successors, or none if it cannot occur there. */
  interface Step<S> {
    List<S> apply(S state, long nowNanos);
  }

  /**
   * One call's part in the object.
   *
   * @param deadlineNanos the time by which it has taken effect, or {@code Long.MAX_VALUE}
   * @param obsoleteNanos null if it has no effect after its deadline. Otherwise a delayed copy can
   *     take effect later, and from this time on it never does again once it changes no state.
   */
  record Action<S>(
      Operation operation,
      long startNanos,
      long deadlineNanos,
      @Nullable Long obsoleteNanos,
      Step<S> step) {}

  /** An action that fits none of the {@code states} that were possible at its deadline. */
  record Mismatch<S>(Action<S> action, Set<S> states) {}

  /** Among the states of one group, one with a lower rank permits all that the others permit. */
  record Dominance<S>(UnaryOperator<S> getGroup, ToLongFunction<S> getRank) {}

  private final Dominance<S> dominance;
  private final Map<S, S> dominantStatesByGroup = new HashMap<>();
  private final BiFunction<S, Long, List<S>> passTime;
  private final Map<S, BitSet> appliedSlotsByState = new LinkedHashMap<>();
  private final List<@Nullable Action<S>> runningActions = new ArrayList<>();
  private final IdentityHashMap<Action<S>, Integer> slots = new IdentityHashMap<>();

  /** {@code passTime} gives the states that a state can have become by itself at a time. */
  StateSearch(S initialState, BiFunction<S, Long, List<S>> passTime, Dominance<S> dominance) {
    this.dominance = dominance;
    this.passTime = passTime;
    appliedSlotsByState.put(initialState, new BitSet());
  }

  /** Returns the first action that no order of {@code actions} explains, or null. */
  @Nullable Mismatch<S> findMismatch(List<Action<S>> actions) {
    ArrayDeque<Action<S>> unstarted =
        new ArrayDeque<>(
            actions.stream().sorted(Comparator.comparingLong(Action::startNanos)).toList());
    for (Action<S> ending :
        actions.stream()
            .filter(action -> action.deadlineNanos != Long.MAX_VALUE)
            .sorted(Comparator.comparingLong(Action::deadlineNanos))
            .toList()) {
      while (!unstarted.isEmpty() && unstarted.element().startNanos <= ending.deadlineNanos) {
        startAction(unstarted.remove());
      }
      addReachableStates(ending.deadlineNanos);
      int slot = Objects.requireNonNull(slots.remove(ending));
      if (appliedSlotsByState.values().stream().noneMatch(applied -> applied.get(slot))) {
        return new Mismatch<>(ending, appliedSlotsByState.keySet());
      }
      appliedSlotsByState.values().removeIf(applied -> !applied.get(slot));
      if (ending.obsoleteNanos == null) {
        freeSlot(slot);
      }
      dropObsoleteActions(ending.deadlineNanos);
    }
    return null;
  }

  private void startAction(Action<S> action) {
    int slot = runningActions.indexOf(null);
    if (slot < 0) {
      slot = runningActions.size();
      runningActions.add(null);
    }
    runningActions.set(slot, action);
    if (action.deadlineNanos != Long.MAX_VALUE) {
      slots.put(action, slot);
    }
  }

  private void dropObsoleteActions(long nowNanos) {
    for (int slot = 0; slot < runningActions.size(); slot++) {
      Action<S> action = runningActions.get(slot);
      if (action != null
          && action.obsoleteNanos != null
          && action.obsoleteNanos < nowNanos
          && appliedSlotsByState.keySet().stream()
              .allMatch(
                  state -> action.step.apply(state, nowNanos).stream().allMatch(state::equals))) {
        freeSlot(slot);
      }
    }
  }

  private void freeSlot(int slot) {
    runningActions.set(slot, null);
    appliedSlotsByState.values().forEach(applied -> applied.clear(slot));
  }

  private void addReachableStates(long nowNanos) {
    // A state is queued once, however many of its slots are set before its turn.
    SequencedSet<S> changedStates = new LinkedHashSet<>(appliedSlotsByState.keySet());
    dominantStatesByGroup.clear();
    changedStates.forEach(this::updateDominantState);
    // Only a deadline asks whether an action has taken effect.
    BitSet awaitedSlots = new BitSet();
    slots.values().forEach(awaitedSlots::set);
    while (!changedStates.isEmpty()) {
      S state = changedStates.removeFirst();
      BitSet applied = appliedSlotsByState.getOrDefault(state, new BitSet());
      List<Map.Entry<S, Integer>> successors = new ArrayList<>();
      for (int slot = 0; slot < runningActions.size(); slot++) {
        Action<S> action = runningActions.get(slot);
        for (S next : action == null ? List.<S>of() : action.step.apply(state, nowNanos)) {
          if (next.equals(state)) {
            applied.set(slot);
          } else {
            successors.add(Map.entry(next, slot));
          }
        }
      }
      applied.and(awaitedSlots);
      for (S next : passTime.apply(state, nowNanos)) {
        addState(next, (BitSet) applied.clone(), changedStates);
      }
      for (Map.Entry<S, Integer> successor : successors) {
        BitSet nextApplied = (BitSet) applied.clone();
        nextApplied.set(successor.getValue(), awaitedSlots.get(successor.getValue()));
        addState(successor.getKey(), nextApplied, changedStates);
      }
    }
  }

  /** Returns the state of lowest rank in the group of {@code state}, which may be that itself. */
  private S updateDominantState(S state) {
    return dominantStatesByGroup.merge(
        dominance.getGroup.apply(state),
        state,
        BinaryOperator.minBy(Comparator.comparingLong(dominance.getRank)));
  }

  private void addState(S state, BitSet applied, SequencedSet<S> changedStates) {
    BitSet newSlots = (BitSet) applied.clone();
    BitSet dominantSlots = appliedSlotsByState.get(updateDominantState(state));
    if (dominantSlots != null) {
      newSlots.andNot(dominantSlots);
      if (newSlots.isEmpty()) {
        return;
      }
    }
    BitSet known = appliedSlotsByState.put(state, applied);
    if (known != null) {
      applied.or(known);
    }
    if (!applied.equals(known)) {
      changedStates.add(state);
    }
  }
}
