package dev.genlock.registry.catalog.state;

import dev.genlock.protocol.admin.Refusal;
import java.util.Collection;
import java.util.List;

/** Formats lists and refusals, so that a message stays readable for 1,200 deployments. */
public final class Messages {
  public static final int MAX_ITEM_COUNT = 5;
  private static final int MAX_REASON_COUNT = 25;

  private Messages() {}

  /** Returns for example {@code a, b, c, d, e and 7 more}. */
  public static String formatList(Collection<?> items) {
    return join(items, ", ", MAX_ITEM_COUNT);
  }

  /**
   * Throws one exception with the messages of all {@code refusals}, unless the list is empty. Its
   * code and reason come from the first refusal that is not retryable, or else from the first
   * refusal.
   */
  public static void throwIfRefused(List<Refusal> refusals) {
    if (refusals.isEmpty()) {
      return;
    }
    Refusal primaryRefusal =
        refusals.stream()
            .filter(refusal -> !refusal.code().isRetryable())
            .findFirst()
            .orElse(refusals.getFirst());
    List<String> reasons = refusals.stream().map(Refusal::message).distinct().toList();
    throw primaryRefusal.withMessage(join(reasons, "\n", MAX_REASON_COUNT)).toException();
  }

  private static String join(Collection<?> items, String separator, int limit) {
    String text = String.join(separator, items.stream().limit(limit).map(String::valueOf).toList());
    return items.size() > limit ? text + " and " + (items.size() - limit) + " more" : text;
  }
}
