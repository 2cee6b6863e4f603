package dev.genlock.harness.verify;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.harness.history.Operation;
import dev.genlock.protocol.serving.RouteKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Whether each route was served or refused, over time. */
final class RouteAnswers {
  private final Map<RouteKey, NavigableMap<Long, Boolean>> refusedByInvokeNanos = new HashMap<>();

  RouteAnswers(List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.call() instanceof Operation.Read read
          && !operation.hasUnknownOutcome()
          && operation.error() != ErrorCode.CLOCK_SKEW) {
        getAnswers(read).put(operation.invokeNanos(), !operation.succeeded());
      }
    }
  }

  /** Returns true for an unavailable read whose route was refused just before and just after it. */
  boolean isUnconfirmedRefusal(Operation operation) {
    if (!(operation.call() instanceof Operation.Read read) || !operation.hasUnknownOutcome()) {
      return false;
    }
    Map.Entry<Long, Boolean> before = getAnswers(read).floorEntry(operation.invokeNanos());
    Map.Entry<Long, Boolean> after = getAnswers(read).ceilingEntry(operation.invokeNanos());
    return before != null && before.getValue() && after != null && after.getValue();
  }

  private NavigableMap<Long, Boolean> getAnswers(Operation.Read read) {
    return refusedByInvokeNanos.computeIfAbsent(
        new RouteKey(read.deployment(), read.manifestId()), _ -> new TreeMap<>());
  }
}
