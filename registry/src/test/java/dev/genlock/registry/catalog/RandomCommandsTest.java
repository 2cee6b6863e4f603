package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Route;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.Admit;
import dev.genlock.protocol.admin.AdminRequest.BackfillView;
import dev.genlock.protocol.admin.AdminRequest.CollectGarbage;
import dev.genlock.protocol.admin.AdminRequest.GetView;
import dev.genlock.protocol.admin.AdminRequest.PromoteDeployments;
import dev.genlock.protocol.admin.AdminRequest.PromoteView;
import dev.genlock.protocol.admin.AdminRequest.RevokeManifest;
import dev.genlock.protocol.admin.AdminRequest.Rollback;
import dev.genlock.protocol.admin.AdminRequest.StopView;
import dev.genlock.registry.catalog.coordinator.CatalogMeterCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends seeded random commands, and checks after each one what must always hold. */
@Tag("slow")
class RandomCommandsTest extends CatalogFixture {
  private static final List<String> DEPLOYMENTS = List.of("eta", "ranker");

  private final List<Manifest> manifests = new ArrayList<>();
  private final Map<String, Set<Route>> abandonedRoutes = new HashMap<>();
  private final CatalogMeterCheck meterCheck = new CatalogMeterCheck();
  private int rollbackCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 102, 141})
  void routesStaySafeUnderAnyOrderOfCommands(long seed) {
    Random random = new Random(seed);
    apply(formatSource("initial_load: none, max_lag: never"));
    for (int divisor = 1; divisor <= 3; divisor++) {
      applyAndBackfill(formatView("prep", divisor, "2h"));
    }
    for (String generations : List.of("1", "2", "3", "1,2", "2,3,1")) {
      manifests.add(
          call(new AdminRequest.GetManifest(createManifest("prep@" + generations + ":time"))));
    }
    for (int step = 0; step < 300; step++) {
      String deployment = DEPLOYMENTS.get(random.nextInt(DEPLOYMENTS.size()));
      AdminRequest<?> request = createRequest(random, deployment);
      boolean predicted =
          getStatus().deployments().stream()
              .anyMatch(status -> status.name().equals(deployment) && status.canRollBack());
      ClusterImage before = host.getImage();
      boolean succeeded = tryCall(request);
      if (!succeeded) {
        assertThat(host.getImage()).isSameAs(before);
      } else {
        checkChange(request, deployment, before, host.getImage());
      }
      if (request instanceof Rollback) {
        assertThat(succeeded).as("status predicts %s", request).isEqualTo(predicted);
      }
      if (random.nextInt(3) == 0) {
        completeBackfills();
      }
      meterCheck.checkVersion(host.getCatalogTables().state(), host.getImage());
      advanceTime(HOUR.multipliedBy(random.nextInt(48)));
    }
    assertThat(rollbackCount).as("successful rollbacks").isGreaterThan(5);
  }

  private AdminRequest<?> createRequest(Random random, String deployment) {
    Manifest file = manifests.get(random.nextInt(manifests.size()));
    // A collection may have removed it. The command line also imports a manifest file before each
    // use.
    if (!tryCall(new AdminRequest.GetManifest(file.id()))) {
      tryCall(new AdminRequest.ImportManifest(file));
    }
    String manifest = file.id();
    int number = 1 + random.nextInt(call(new GetView("prep", 0)).generation());
    return switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4 -> createPromotion(deployment, manifest);
      case 5, 6, 7 -> new Rollback(List.of(deployment), null, null, random.nextBoolean());
      case 8 -> new Admit(Map.of(deployment, manifest), null);
      case 9 -> new PromoteView("prep", number, List.of(deployment), null);
      case 10 -> new RevokeManifest(manifest, List.of(deployment), random.nextInt(4) == 0);
      case 11 -> new StopView("prep", number, random.nextInt(4) == 0);
      case 12, 13 -> new BackfillView("prep", number, false);
      case 14 -> createApply(formatView("prep", 1 + random.nextInt(3), "2h"));
      default -> new CollectGarbage();
    };
  }

  private boolean tryCall(AdminRequest<?> request) {
    try {
      call(request);
      return true;
    } catch (GenlockException e) {
      assertThat(e.getCode()).as(e.getMessage()).isNotIn(ErrorCode.INTERNAL, ErrorCode.UNAVAILABLE);
      return false;
    }
  }

  private void checkChange(
      AdminRequest<?> request, String name, ClusterImage before, ClusterImage after) {
    boolean forced = request instanceof StopView stop && stop.force();
    for (Deployment deployment : after.deployments().values()) {
      Deployment previous = before.deployments().get(deployment.name());
      for (Route route : deployment.routes()) {
        boolean changed =
            previous == null
                || !previous.routes().contains(route)
                || (route.equals(deployment.findActiveRoute())
                    && !route.equals(previous.findActiveRoute()));
        if (changed || (!forced && isReadable(before, route))) {
          assertThat(isReadable(after, route)).as("%s after %s", route, request).isTrue();
        }
      }
    }
    Set<Route> abandoned = abandonedRoutes.computeIfAbsent(name, _ -> new HashSet<>());
    if (request instanceof Rollback) {
      Route restored = after.deployments().get(name).findActiveRoute();
      Route left = before.deployments().get(name).findActiveRoute();
      if (!Objects.equals(left, restored)) {
        assertThat(abandoned).doesNotContain(restored);
        abandoned.add(left);
      }
      abandoned.remove(null);
      rollbackCount++;
    } else if (request instanceof PromoteDeployments || request instanceof PromoteView) {
      abandoned.remove(after.deployments().get(name).findActiveRoute());
    }
  }

  private static boolean isReadable(ClusterImage image, Route route) {
    return route.viewIds().stream()
        .map(image.views()::get)
        .allMatch(view -> view != null && view.state() == GenerationState.READY);
  }
}
