package dev.genlock.registry.catalog.rollout;

import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Why a generation is needed: the reasons that a reply shows, and the number of all. */
public final class PinReasons {
  private final List<String> firstReasons = new ArrayList<>();
  private int reasonCount;

  public static PinReasons copyOf(List<String> reasons) {
    PinReasons copy = new PinReasons();
    reasons.forEach(reason -> copy.add(() -> reason));
    return copy;
  }

  /** Calls {@code formatReason} only if the reason is shown. */
  public void add(Supplier<String> formatReason) {
    if (reasonCount++ < Messages.MAX_ITEM_COUNT) {
      firstReasons.add(formatReason.get());
    }
  }

  public void addFirst(String reason) {
    firstReasons.addFirst(reason);
    if (reasonCount++ >= Messages.MAX_ITEM_COUNT) {
      firstReasons.removeLast();
    }
  }

  public boolean isEmpty() {
    return reasonCount == 0;
  }

  /** Returns the shown reasons, and the number of the others as a last element. */
  public List<String> toList() {
    List<String> shown = new ArrayList<>(firstReasons);
    if (reasonCount > shown.size()) {
      shown.add((reasonCount - shown.size()) + " more");
    }
    return shown;
  }

  /** Formats the reasons as {@link Messages#formatList} does. */
  public String formatList() {
    String text = String.join(", ", firstReasons);
    return reasonCount > firstReasons.size() ? text + " and " + toList().getLast() : text;
  }
}
