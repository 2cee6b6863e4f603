package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.store.lease.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteIndexTest {
  private static final int VIEW_COUNT = 40;
  private static final ViewDefinition VIEW =
      new ViewDefinition(
          "prep",
          new SourceDefinition(
              "stats",
              List.of(new EntityDefinition("restaurant", "id", ValueType.INT64)),
              "event_time",
              null,
              List.of(ColumnDefinition.of("seconds", ValueType.FLOAT64)),
              InitialLoad.NONE,
              null,
              null,
              null),
          List.of(FeatureDefinition.of("minutes", ValueType.FLOAT64, "seconds / 60.0")),
          null,
          null,
          null);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<Long> knownRouteIds = new HashSet<>(Set.of(0L));

  /** The newest lease that admits a route, and the backfills that the route reads under it. */
  private record Admission(Lease lease, List<Long> backfillEpochs) {}

  @Test
  void routeIsReadableExactlyUnderTheNewestLeaseThatAdmitsIt() {
    RouteIndex index = new RouteIndex(_ -> null);
    Map<Long, Admission> expected = new HashMap<>();
    ClusterImage image = ClusterImage.EMPTY;
    Lease lease = new Lease(0, 0, 0, 0, 0, 0);
    for (int step = 0; step < 2000; step++) {
      long nowNanos = step * LeaseTimes.LEASE_NANOS / 20;
      ClusterImage previous = image;
      List<ImageDelta> deltas = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        deltas.add(createRandomDelta(image));
        image = image.apply(deltas.getLast());
      }
      applyDeltas(index.startUpdate(previous, lease, deltas, image), nowNanos);
      lease = new Lease(image.epoch(), nowNanos + LeaseTimes.LEASE_NANOS, 0, 0, 0, 0);

      addAdmissions(expected, image, lease);
      expected.values().removeIf(admission -> !admission.lease.isValid(nowNanos));
      Map<Long, Admission> actual = collectAdmissions(index.getRoutes(), lease);
      assertThat(actual.size()).as("routes in memory").isLessThan(4 * VIEW_COUNT);
      actual.values().removeIf(admission -> !admission.lease.isValid(nowNanos));
      assertThat(actual).as("step %d", step).isEqualTo(expected);
    }
  }

  @Test
  void changeOfManyDeploymentsTakesSeveralStepsAndOneCommit() {
    ImageEditor editor = new ImageEditor(ClusterImage.EMPTY);
    editor.sources.put(new SourceGeneration(0, 1, "", VIEW.source(), 1, List.of(), Map.of()));
    editor.views.put(new ViewGeneration(1, 1, "", VIEW, 0, 1, GenerationState.READY, 1));
    List<Route> routes =
        IntStream.range(0, 1000).mapToObj(i -> Route.create("d" + i, "m" + i, List.of(1))).toList();
    routes.forEach(
        route ->
            editor.deployments.put(new Deployment("d" + route.manifestId(), null, List.of(route))));
    ImageDelta delta = editor.toDelta();
    RouteIndex index = new RouteIndex(_ -> null);

    RouteIndex.Update update =
        index.startUpdate(
            ClusterImage.EMPTY,
            new Lease(0, 0, 0, 0, 0, 0),
            List.of(delta),
            ClusterImage.EMPTY.apply(delta));
    int stepCount = 1;
    while (!update.runStep()) {
      stepCount++;
    }

    assertThat(stepCount).isEqualTo(10);
    assertThat(routes).allMatch(route -> index.getRoutes().findRoute(route.id()) == null);
    assertThat(update.commit(0)).hasSize(1000);
    assertThat(routes).allMatch(route -> index.getRoutes().findRoute(route.id()) != null);
  }

  private static void applyDeltas(RouteIndex.Update update, long nowNanos) {
    assertThat(update.runStep()).isTrue();
    update.commit(nowNanos);
  }

  private ImageDelta createRandomDelta(ClusterImage image) {
    ImageEditor editor = new ImageEditor(image);
    editor.sources.put(new SourceGeneration(0, 1, "", VIEW.source(), 1, List.of(), Map.of()));
    int viewId = 1 + random.nextInt(VIEW_COUNT);
    String name = "model" + random.nextInt(6);
    switch (random.nextInt(12)) {
      case 0 -> editor.views.remove(viewId);
      case 1 -> editor.deployments.remove(name);
      case 2, 3, 4, 5 ->
          editor.deployments.put(
              new Deployment(
                  name,
                  null,
                  IntStream.range(1, 6)
                      .filter(_ -> random.nextBoolean())
                      .mapToObj(i -> Route.create(name, "m" + i, List.of(i, random.nextInt(6, 9))))
                      .toList()));
      default -> {
        GenerationState state =
            random.nextInt(6) == 0 ? GenerationState.LAPSED : GenerationState.READY;
        editor.views.put(
            new ViewGeneration(viewId, 1, "", VIEW, 0, 1, state, editor.getNextEpoch()));
      }
    }
    return editor.toDelta();
  }

  private void addAdmissions(Map<Long, Admission> admissions, ClusterImage image, Lease lease) {
    List<Route> routes = new ArrayList<>();
    image
        .views()
        .keySet()
        .forEach(id -> routes.add(new Route(id, "", List.of(id), null, List.of())));
    image.deployments().values().forEach(deployment -> routes.addAll(deployment.routes()));
    for (Route route : routes) {
      knownRouteIds.add(route.id());
      List<Long> backfillEpochs =
          route.viewIds().stream()
              .map(image.views()::get)
              .filter(view -> view != null && view.state() == GenerationState.READY)
              .map(ViewGeneration::backfillEpoch)
              .toList();
      if (backfillEpochs.size() == route.viewIds().size()) {
        admissions.put(route.id(), new Admission(lease, backfillEpochs));
      }
    }
  }

  private Map<Long, Admission> collectAdmissions(ServingRoutes routes, Lease lease) {
    Map<Long, Admission> admissions = new HashMap<>();
    for (long routeId : knownRouteIds) {
      ServingRoute route = routes.findRoute(routeId);
      if (route != null) {
        admissions.put(
            routeId,
            new Admission(
                route.lastLease == null ? lease : route.lastLease,
                IntStream.range(0, route.getViewCount())
                    .mapToObj(route::getBackfillEpoch)
                    .toList()));
      }
    }
    return admissions;
  }

  @Test
  void lastReadOfADeploymentOutlivesItsRoute() {
    RouteIndex index = new RouteIndex(_ -> null);
    ClusterImage image = ClusterImage.EMPTY;
    List<Route> routes =
        List.of(
            Route.create("eta", "m1", List.of(1)),
            Route.create("eta", "m1", List.of(2)),
            Route.create("eta", "m2", List.of(1)),
            Route.create("eta", "m3", List.of(1)));
    for (Route route : routes) {
      ImageEditor editor = new ImageEditor(image);
      editor.sources.put(new SourceGeneration(0, 1, "", VIEW.source(), 1, List.of(), Map.of()));
      editor.views.put(
          new ViewGeneration(
              route.viewIds().getFirst(), 1, "", VIEW, 0, 1, GenerationState.READY, 1));
      editor.deployments.put(new Deployment("eta", null, List.of(route)));
      ClusterImage previous = image;
      image = image.apply(editor.toDelta());
      applyDeltas(
          index.startUpdate(
              previous, new Lease(0, 0, 0, 0, 0, 0), List.of(editor.toDelta()), image),
          0);
      if (route.equals(routes.getFirst())) {
        index.getRoutes().findRoute(route.id()).lastReadMicros.set(7);
      }

      assertThat(index.lastReadTimes.listTimes("eta")).isEqualTo(Map.of("m1", 7L));
    }
  }
}
