package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ShardLocation;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the updates that a store node sends to one client while rosters change. */
class TopologyUpdateTest {
  private static final int STORE_COUNT = 9;
  private static final ClusterShape SHAPE =
      new ClusterShape(
          3,
          STORE_COUNT,
          3,
          1,
          1_000_000,
          2_000_000,
          32,
          100,
          1024,
          Duration.ofSeconds(30),
          Duration.ofSeconds(1));

  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedCluster cluster = new SimulatedCluster(scheduler, SHAPE);

  @BeforeEach
  void createKeyspaces() {
    Duration interval = Duration.ofMillis(100);
    var setup =
        new Scenario(
                new ScenarioSchema("sim"),
                new ScenarioSettings(32, interval, interval, Duration.ofDays(1)))
            .startOperator(cluster.startCaller("operator", _ -> {}));
    runForMillis(10_000);
    assertThat(setup).isCompleted();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
    assertThat(scheduler.getFailure()).isNull();
  }

  @Test
  void lossAndReturnOfAZoneCostOneUpdatePerPing() {
    Subscriber subscriber = new Subscriber();
    for (int index = 2; index < STORE_COUNT; index += 3) {
      cutOffServer(cluster.storeServers.get(index), Duration.ofSeconds(10));
    }
    runForMillis(8_000);
    subscriber.sendRequest(new ClientRequest.Ping());
    assertThat(subscriber.updateCount).isEqualTo(1);
    assertThat(subscriber.listLocations()).isEqualTo(listCurrentLocations());

    long epochBeforeReturn = cluster.getImage().epoch();
    runForMillis(15_000);
    subscriber.sendRequest(new ClientRequest.Ping());

    assertThat(cluster.getImage().epoch()).isGreaterThan(epochBeforeReturn + 3);
    assertThat(subscriber.updateCount).isEqualTo(2);
    assertThat(subscriber.listLocations()).isEqualTo(listCurrentLocations());
  }

  @Test
  void removalOfALiveReaderIsPushedWithoutAPing() {
    Subscriber subscriber = new Subscriber();
    while (cluster.storeServers.size() < 2 * STORE_COUNT) {
      cluster.addStoreServer();
    }
    runForMillis(30_000);

    assertThat(subscriber.updateCount).isPositive();
    assertThat(listCurrentLocations())
        .zipSatisfy(
            subscriber.listLocations(),
            (current, known) -> assertThat(current.readers()).containsAll(known.readers()));
  }

  private void cutOffServer(Server server, Duration duration) {
    for (Server other : cluster.listServers()) {
      cluster.network.cut(server.getHost(), other.getHost(), duration.toNanos(), true);
      cluster.network.cut(other.getHost(), server.getHost(), duration.toNanos(), true);
    }
  }

  private List<ShardLocation> listCurrentLocations() {
    return cluster.getImage().rosters().values().stream().map(ShardLocation::of).toList();
  }

  private void runForMillis(int millis) {
    scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Subscribes at the first store node, and sends no ping by itself. */
  private final class Subscriber implements FrameHandler {
    private final Map<Integer, ShardLocation> locations = new TreeMap<>();
    private final EventLoop loop;
    private final Connection connection;
    private int updateCount;

    Subscriber() {
      SimulatedProcess process = cluster.network.createHost("subscriber").startProcess();
      loop = process.createLoop();
      connection =
          cluster
              .network
              .attach(process)
              .connect(cluster.storeServers.getFirst().getClientAddress(), loop, this);
      sendRequest(new ClientRequest.Subscribe(true));
    }

    void sendRequest(ClientRequest.Body body) {
      loop.execute(() -> connection.send(ClientFrames.encodeRequest(new ClientRequest(1, body))));
      runForMillis(50);
    }

    List<ShardLocation> listLocations() {
      return List.copyOf(locations.values());
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      ClientReply reply = ClientFrames.decodeReply(buffer, offset, length);
      if (reply.body() instanceof ClientReply.Update update) {
        updateCount += reply.requestId() == 0 ? 1 : 0;
        update.shards().removed().forEach(locations::remove);
        update.shards().updated().forEach(location -> locations.put(location.shardId(), location));
      }
    }

    @Override
    public void onClosed() {}
  }
}
