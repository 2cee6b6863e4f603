package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.history.Operation.Admin;
import dev.genlock.harness.history.Operation.Generation;
import dev.genlock.harness.history.RouteModel.Bindings;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The routes at every epoch, derived from the acknowledged changes. A change with an unknown
 * outcome makes later routes unknown, so operators retry with an idempotency key until they know.
 */
final class RouteTimeline {
  private final Map<String, Bindings> manifests = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final TreeMap<Long, RouteModel> statesByEpoch = new TreeMap<>();
  private long unknownSinceNanos = Long.MAX_VALUE;

  /** An acknowledged change with the states around it. */
  record Change(Operation operation, Admin call, RouteModel before, RouteModel after) {}

  RouteTimeline(History history) {
    List<Operation> acknowledged = new ArrayList<>();
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Admin admin) {
        if (admin.manifestId() != null) {
          manifests.put(admin.manifestId(), groupByView(admin.generations()));
        } else if (changesRoutes(admin.request()) && operation.succeeded()) {
          acknowledged.add(operation);
        } else if (changesRoutes(admin.request()) && operation.hasUnknownOutcome()) {
          unknownSinceNanos = Math.min(unknownSinceNanos, operation.invokeNanos());
        }
      }
    }
    acknowledged.sort(Comparator.comparingLong(operation -> ((Admin) operation.call()).epoch()));
    RouteModel state = RouteModel.EMPTY;
    statesByEpoch.put(Long.MIN_VALUE, state);
    for (Operation operation : acknowledged) {
      Admin admin = (Admin) operation.call();
      RouteModel next = state.apply(admin.request(), this::getBindings);
      changes.add(new Change(operation, admin, state, next));
      statesByEpoch.put(admin.epoch(), next);
      state = next;
    }
  }

  private static boolean changesRoutes(AdminRequest<?> request) {
    return request instanceof AdminRequest.Rollout
        || request instanceof AdminRequest.StopView
        || request instanceof AdminRequest.BackfillView
        || request instanceof AdminRequest.RetireView
        || request instanceof AdminRequest.DeleteDeployment;
  }

  private static Bindings groupByView(List<Generation> generations) {
    Map<String, List<GenerationName>> accepted = new LinkedHashMap<>();
    for (Generation generation : generations) {
      accepted
          .computeIfAbsent(generation.view(), _ -> new ArrayList<>())
          .add(new GenerationName(generation.view(), generation.number()));
    }
    return new Bindings(List.copyOf(accepted.values()));
  }

  Bindings getBindings(String manifestId) {
    Bindings bindings = manifests.get(manifestId);
    if (bindings == null) {
      throw GenlockException.invalidArgument("no call in the history returned " + manifestId);
    }
    return bindings;
  }

  /** Returns the changes in order of epoch. */
  List<Change> getChanges() {
    return changes;
  }

  RouteModel getStateAt(long epoch) {
    return Objects.requireNonNull(statesByEpoch.floorEntry(epoch)).getValue();
  }

  long getUnknownSinceNanos() {
    return unknownSinceNanos;
  }
}
