package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two lists of a deployment's routes. A changed route is removed and added.
 *
 * @param removedIndexes indexes into the older list, ascending
 * @param addedIndexes for each of {@code added}, its index in the newer list, ascending
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record RouteChanges(
    List<Integer> removedIndexes, List<Integer> addedIndexes, List<Route> added) {
  private static final RouteChanges NONE = new RouteChanges(List.of(), List.of(), List.of());

  public RouteChanges {
    removedIndexes = Objects.requireNonNullElse(removedIndexes, List.of());
    addedIndexes = Objects.requireNonNullElse(addedIndexes, List.of());
    added = Objects.requireNonNullElse(added, List.of());
  }

  /** Returns the changes from {@code before} to {@code after}, either null if it does not exist. */
  @SuppressWarnings("ReferenceEquality") // Unchanged lists and routes are shared between images.
  public static RouteChanges between(@Nullable Deployment before, @Nullable Deployment after) {
    List<Route> older = before == null ? List.of() : before.routes();
    List<Route> newer = after == null ? List.of() : after.routes();
    if (older == newer) {
      return NONE;
    }
    RouteChanges changes =
        new RouteChanges(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    int nextIndex = 0;
    for (int newIndex = 0; newIndex < newer.size(); newIndex++) {
      Route route = newer.get(newIndex);
      int oldIndex = nextIndex;
      while (oldIndex < older.size() && older.get(oldIndex).id() != route.id()) {
        oldIndex++;
      }
      if (oldIndex < older.size()
          && (older.get(oldIndex) == route || older.get(oldIndex).equals(route))) {
        changes.removeRange(nextIndex, oldIndex);
        nextIndex = oldIndex + 1;
      } else {
        changes.addedIndexes.add(newIndex);
        changes.added.add(route);
      }
    }
    changes.removeRange(nextIndex, older.size());
    return changes;
  }

  private void removeRange(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      removedIndexes.add(index);
    }
  }

  /** Returns the routes of {@code before} that are removed or changed. */
  public List<Route> listRemoved(@Nullable Deployment before) {
    List<Route> routes = new ArrayList<>(removedIndexes.size());
    for (int index : removedIndexes) {
      routes.add(Objects.requireNonNull(before).routes().get(index));
    }
    return routes;
  }

  List<Route> applyTo(List<Route> older) {
    if (removedIndexes.isEmpty() && added.isEmpty()) {
      return older;
    }
    List<Route> routes = new ArrayList<>(older);
    for (int i = removedIndexes.size() - 1; i >= 0; i--) {
      routes.remove(removedIndexes.get(i).intValue());
    }
    for (int i = 0; i < added.size(); i++) {
      routes.add(addedIndexes.get(i), added.get(i));
    }
    return List.copyOf(routes);
  }
}
