package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.VersionRange;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.simulator.machine.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Three simulated registry nodes and three store nodes without definitions, and a client. */
final class ClusterFixture {
  private static final ClusterShape SHAPE =
      new ClusterShape(
          3,
          3,
          3,
          1,
          300_000,
          2_000_000,
          32,
          100,
          1024,
          Duration.ofSeconds(30),
          Duration.ofSeconds(1));

  final List<String> trace = new ArrayList<>();
  final Scheduler scheduler = new Scheduler(1, trace::add);
  final SimulatedCluster cluster = new SimulatedCluster(scheduler, SHAPE);
  final GenlockClient client = cluster.startCaller("operator", _ -> {}).client();

  ClusterFixture() {
    runForSeconds(5);
  }

  /** Creates the cluster with nodes that support only {@code versions}. */
  ClusterFixture(VersionRange versions) {
    for (Server server : cluster.listServers()) {
      server.setCapabilities(new NodeCapabilities(versions, Server.CAPABILITIES.heapBytes()));
      server.crash(false, 0);
    }
    runForSeconds(5);
  }

  void runForSeconds(int seconds) {
    scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.SECONDS.toNanos(seconds));
  }

  <R> R callAdmin(AdminRequest<R> request) {
    return awaitResult(client.callAdminAsync(request));
  }

  <T> T awaitResult(CompletableFuture<T> call) {
    for (int millis = 0; millis < 60_000 && !call.isDone(); millis++) {
      scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(1));
    }
    assertThat(call).isDone();
    return call.join();
  }
}
