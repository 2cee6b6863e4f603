package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The manifest m of the deployment eta is watched since epoch 7. */
class WatchReportsTest {
  private static final RouteKey KEY = new RouteKey("eta", "m");

  private final WatchReports reports = new WatchReports();

  @Test
  void onlyReadersOfTheWatchedRouteAreCounted() {
    addReport("reader:other", KEY, 7);
    addReport("monitor", KEY, 7);
    addReport("reader:*", new RouteKey("eta", "old"), 7);
    addReport("reader:eta", KEY, 6);
    addReport("reader:eta", KEY, 8);
    assertThat(reports.listCounts()).isEmpty();

    addReport("reader:eta", KEY, 7);
    addReport("reader:*", KEY, 7);
    assertThat(reports.listCounts().getFirst().missingValues().missingCounts()).containsExactly(6);

    reports.removeEndedWatches(createImage(PromotionWatch.State.PASSED));
    assertThat(reports.listCounts()).isEmpty();
  }

  private void addReport(String role, RouteKey key, long watchEpoch) {
    MissingValueCounts counts = new MissingValueCounts(watchEpoch, new long[] {5}, new long[] {3});
    reports.addReports(
        new Principal("server", List.of(role)),
        new ClientRequest.ReportMissingValues(
            List.of(new ClientRequest.RouteMissingValues(key, counts))),
        createImage(PromotionWatch.State.WATCHING));
  }

  private static ClusterImage createImage(PromotionWatch.State state) {
    PromotionWatch watch =
        new PromotionWatch(7, 0, 0, 0.1, List.of("m"), 0, state, null, null, false, 0);
    ImageEditor editor = new ImageEditor(ClusterImage.EMPTY);
    editor.deployments.put(new Deployment("eta", "m", List.of(), null, watch, 0));
    return editor.toImage();
  }
}
