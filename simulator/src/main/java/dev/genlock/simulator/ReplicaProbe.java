package dev.genlock.simulator;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.history.Operation.Read;
import dev.genlock.harness.history.Operation.RowRead;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.Network;
import dev.genlock.simulator.machine.SimulatedLoop;
import dev.genlock.simulator.machine.SimulatedProcess;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads each acknowledged key from every store node, with raw read frames, from a host that no cut
 * reaches. It stands for a client whose topology is out of date and that never gives up on a node.
 * The real client avoids failed nodes so quickly that it would conceal most of their stale answers.
 *
 * <p>It can also poll the hottest keys. When one node shows a changed row, it reads that key from
 * every node, which compares them while the write is still in flight.
 */
final class ReplicaProbe {
  /** The reply's lease is shortened by the relative drift of two clocks. */
  private static final long LEASE_NANOS_PER_MICRO = 980;

  private static final int HOT_KEY_COUNT = 2;
  private static final long MAX_POLL_INTERVAL_NANOS = 10_000_000;

  private final SimulatedCluster cluster;
  private final String deploymentName;
  private final Function<Read, Operation.Call> describeRead;
  private final Consumer<Operation> recorder;
  private final SimulatedLoop loop;
  private final Network network;
  private final Map<Address, Link> links = new HashMap<>();
  private final Set<Observation> observedRows = new HashSet<>();
  private int nextRequestId;

  private record Request(Route route, ViewGeneration view, long key, long invokeNanos) {}

  /** A rollback shows a row again, so each new data version makes every row a changed one. */
  private record Observation(RowRead row, int newestVersionTableId) {}

  /**
   * Reads the first view of the first manifest of {@code deploymentName}, which is never stale.
   *
   * @param describeRead gives the call to record for a read
   */
  ReplicaProbe(
      SimulatedCluster cluster,
      String deploymentName,
      Function<Read, Operation.Call> describeRead,
      Consumer<Operation> recorder) {
    this.describeRead = describeRead;
    this.cluster = cluster;
    this.deploymentName = deploymentName;
    this.recorder = recorder;
    SimulatedProcess process = cluster.network.createHost("probe-" + deploymentName).startProcess();
    loop = process.createLoop();
    network = cluster.network.attach(process);
  }

  void readAcknowledgedKey(String sourceName, long key) {
    Request request = createRequest(key);
    if (request != null && request.view.definition().source().name().equals(sourceName)) {
      sendRequest(request, cluster.storeServers);
    }
  }

  /** Reads a hot key from a random node at short intervals, until {@code endNanos}. */
  void pollHotKeys(long endNanos) {
    RandomGenerator random = loop.getRandom();
    Request request = createRequest(random.nextInt(HOT_KEY_COUNT));
    if (request != null) {
      List<SimulatedStoreServer> servers = cluster.storeServers;
      sendRequest(request, List.of(servers.get(random.nextInt(servers.size()))));
    }
    if (cluster.scheduler.getNowNanos() < endNanos) {
      cluster.scheduler.schedule(
          random.nextLong(MAX_POLL_INTERVAL_NANOS), () -> pollHotKeys(endNanos));
    }
  }

  private void readChangedRow(ViewGeneration view, RowRead row) {
    // After a power loss, the restarted registry nodes have an empty image at first.
    SourceGeneration source = cluster.getImage().sources().get(view.sourceId());
    Observation observation =
        new Observation(row, source == null ? 0 : source.dataVersions().getLast().tableId());
    Request request =
        row.key() < HOT_KEY_COUNT && observedRows.add(observation)
            ? createRequest(row.key())
            : null;
    if (request != null) {
      sendRequest(request, cluster.storeServers);
    }
  }

  /** Returns null until the deployment exists. */
  private @Nullable Request createRequest(long key) {
    ClusterImage image = cluster.getImage();
    Deployment deployment = image.deployments().get(deploymentName);
    if (deployment == null) {
      return null;
    }
    Route route = deployment.routes().getFirst();
    ViewGeneration view = Objects.requireNonNull(image.views().get(route.viewIds().getFirst()));
    return new Request(route, view, key, cluster.scheduler.takeTimestampNanos());
  }

  private void sendRequest(Request request, List<SimulatedStoreServer> servers) {
    for (SimulatedStoreServer server : servers) {
      loop.execute(() -> links.computeIfAbsent(server.getClientAddress(), Link::new).send(request));
    }
  }

  private static RowRead decodeRow(Request request, byte[] frame, int offset) {
    ViewGeneration view = request.view;
    String name = view.definition().name();
    int rowOffset = offset + Integer.BYTES;
    if (LittleEndian.getInt(frame, offset) == 0 || RowHeader.isTombstone(frame, rowOffset)) {
      return new RowRead(
          name, view.number(), request.key, FeatureStatus.NOT_FOUND, Long.MIN_VALUE, 0);
    }
    RowLayout layout = RowLayout.of(view.definition());
    return new RowRead(
        name,
        view.number(),
        request.key,
        FeatureStatus.PRESENT,
        RowHeader.getEventTimeMicros(frame, rowOffset),
        ScenarioSchema.computeDigest(
            column -> layout.getStatus(frame, rowOffset, column),
            column -> layout.getValue(frame, rowOffset, column)));
  }

  private final class Link implements FrameHandler {
    private final Address address;
    private final Connection connection;
    private final Map<Integer, Request> requests = new HashMap<>();

    Link(Address address) {
      this.address = address;
      connection = network.connect(address, loop, this);
    }

    void send(Request request) {
      byte[] key = KeyCodec.encodeInt64(request.key);
      requests.put(nextRequestId, request);
      connection.send(
          ByteBuffer.allocate(ReadFrames.REQUEST_HEADER_BYTES + 4 * Short.BYTES + key.length)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(FrameType.READ_REQUEST)
              .putInt(nextRequestId++)
              .putLong(request.route.id())
              .putLong(0) // epoch
              .put((byte) 0) // flags
              .putShort((short) 1) // viewCount
              .putShort((short) 1) // keyCount
              .putShort((short) 0) // viewIndex
              .putShort((short) key.length)
              .put(key)
              .array());
    }

    @Override
    public void onFrame(byte[] frame, int offset, int length) {
      Request request =
          requests.remove(LittleEndian.getInt(frame, offset + ReadFrames.REQUEST_ID_OFFSET));
      long completeNanos = cluster.scheduler.takeTimestampNanos();
      long leaseMicros = LittleEndian.getInt(frame, offset + ReadFrames.REPLY_LEASE_OFFSET);
      if (request != null
          && frame[offset + ReadFrames.REPLY_STATUS_OFFSET] == ReadFrames.STATUS_OK
          && completeNanos - request.invokeNanos < leaseMicros * LEASE_NANOS_PER_MICRO) {
        Read read =
            new Read(
                deploymentName,
                request.route.manifestId(),
                LittleEndian.getLong(frame, offset + ReadFrames.REPLY_EPOCH_OFFSET),
                List.of(decodeRow(request, frame, offset + ReadFrames.REPLY_HEADER_BYTES)));
        recorder.accept(
            new Operation(
                "probe-" + address.host(),
                request.invokeNanos,
                completeNanos,
                describeRead.apply(read),
                null));
        readChangedRow(request.view, read.rows().getFirst());
      }
    }

    @Override
    public void onClosed() {
      links.remove(address);
    }
  }
}
