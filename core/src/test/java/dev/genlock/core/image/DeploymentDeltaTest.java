package dev.genlock.core.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeploymentDeltaTest {
  private static final List<Route> ROUTES =
      IntStream.range(0, 120).mapToObj(i -> Route.create("eta", "m" + i, List.of(i))).toList();

  @Test
  void rollbackHoldsNoRouteThatStaysAdmitted() {
    ClusterImage before = putDeployment(ClusterImage.EMPTY, "m119", ROUTES);
    ClusterImage after = putDeployment(before, "m118", ROUTES.subList(0, 119));

    DeploymentDelta delta = after.computeDeltaFrom(before).deployments();

    assertThat(delta.updated()).isEmpty();
    assertThat(delta.edits())
        .containsExactly(
            new DeploymentDelta.Edit(
                "eta",
                "m118",
                new RouteChanges(List.of(119), List.of(), List.of()),
                null,
                null,
                0));
  }

  @Test
  void deltaReproducesAnyListOfRoutesInItsOrder() {
    Random random = new Random(1);
    ClusterImage image = ClusterImage.EMPTY;
    for (int step = 0; step < 2000; step++) {
      List<Route> routes = new ArrayList<>(ROUTES.subList(0, 8));
      routes.removeIf(route -> random.nextInt(3) == 0);
      routes.replaceAll(
          route -> random.nextInt(5) == 0 ? route.withRequestViewNumbers(List.of(1)) : route);
      if (step % 4 == 0) {
        Collections.shuffle(routes, random);
      }

      image = putDeployment(image, "m" + step, routes);

      assertThat(image.deployments().get("eta"))
          .isEqualTo(new Deployment("eta", "m" + step, routes));
    }
  }

  private static ClusterImage putDeployment(
      ClusterImage image, String activeManifestId, List<Route> routes) {
    ImageEditor editor = new ImageEditor(image);
    editor.deployments.put(new Deployment("eta", activeManifestId, routes));
    return image.apply(editor.toDelta());
  }
}
