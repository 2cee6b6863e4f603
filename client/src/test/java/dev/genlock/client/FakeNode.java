package dev.genlock.client;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** One store node of a {@link FakeCluster}, whose fields script its behavior. */
final class FakeNode {
  private static final long ONE_WAY_NANOS = 100_000;

  final String id;
  final List<FakeConnection> connections = new ArrayList<>();
  final List<ClientRequest.Write> savedWrites = new ArrayList<>();

  /** A silent node drops every frame, as one that is paused or cut off appears to. */
  boolean silent;

  String zone;
  boolean dead;
  boolean dropUpdates;

  /** The cluster of a node that has taken over this address, or null. */
  String foreignClusterId;

  /** A key whose rows are skipped in the requests that allow it. */
  ByteBuffer pendingKey;

  ErrorCode readRefusal;
  boolean refusesPings;

  /** The rows dated before this are reported as superseded. */
  long floorMicros = Long.MIN_VALUE;

  int refusedPingCount;
  int leaseMillis = 3000;
  long epochLag;

  /** The last epoch that a node without contact to the registry has seen. */
  long isolatedAtEpoch = Long.MAX_VALUE;

  /** The time that each read occupies the node, which answers them in order. */
  long serviceNanos;

  private long busyUntilNanos = Long.MIN_VALUE;

  long replyDelayMillis;
  long pongDelayMillis;
  boolean refusesToken;
  LongSupplier jitterNanos = () -> 0;
  int acceptedCount;
  int costlySourceId;

  /** The time that each written row occupies the node's worker, which takes writes in order. */
  long rowServiceNanos;

  private long workerBusyUntilNanos = Long.MIN_VALUE;

  long readsPerSecond;
  int readCount;
  int writeCount;
  int keyCount;

  private final FakeCluster cluster;

  FakeNode(String id, FakeCluster cluster) {
    this.id = id;
    this.zone = "zone-" + id;
    this.cluster = cluster;
  }

  Address getAddress() {
    return new Address(id, 1);
  }

  NodeInfo describe() {
    return new NodeInfo(id, 1, id, zone, getAddress(), getAddress(), 0, true, false);
  }

  Connection accept(FrameHandler handler) {
    FakeConnection connection = new FakeConnection(handler);
    connections.add(connection);
    acceptedCount++;
    if (dead || refusesToken) {
      connection.close();
    }
    return connection;
  }

  /** Answers no read for {@code durationNanos}, like a machine whose host runs something else. */
  void stall(long durationNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, cluster.loop.getNanoTime() + durationNanos);
  }

  void kill() {
    dead = true;
    List.copyOf(connections).forEach(FakeConnection::close);
  }

  boolean isMetadataNode() {
    return connections.stream().anyMatch(connection -> connection.updateEpoch > 0);
  }

  void publish() {
    for (FakeConnection connection : connections) {
      if (connection.updateEpoch > 0 && cluster.epoch <= isolatedAtEpoch) {
        if (!dropUpdates && !silent) {
          connection.reply(0, cluster.createUpdate(connection.updateEpoch, connection.routeKeys));
        }
        connection.updateEpoch = cluster.epoch;
      }
    }
  }

  /** Publishes an epoch that has changed no route. */
  void publishWithoutRoutes() {
    for (FakeConnection connection : connections) {
      if (connection.updateEpoch > 0) {
        connection.reply(0, cluster.createUpdate(connection.updateEpoch, List.of()));
        connection.updateEpoch = cluster.epoch;
      }
    }
  }

  private long getClusterTimeMicros() {
    return cluster.loop.getTrueTimeMicros() + cluster.clockErrorMicros;
  }

  private byte[] answerRead(byte[] frame, ErrorCode scriptedRefusal) {
    ByteBuffer request = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
    long routeId = request.getLong(ReadFrames.REQUEST_ROUTE_OFFSET);
    List<Integer> viewIds =
        routeId > 0 ? List.of((int) routeId) : cluster.servedRoutes.get(routeId);
    ErrorCode refusal = viewIds == null ? ErrorCode.ROUTE_UNKNOWN : scriptedRefusal;
    ByteArrayOutputStream reply = new ByteArrayOutputStream();
    reply.writeBytes(
        allocateBuffer(ReadFrames.REPLY_HEADER_BYTES)
            .put(FrameType.READ_REPLY)
            .putInt(request.getInt(ReadFrames.REQUEST_ID_OFFSET))
            .put((byte) (refusal == null ? 0 : refusal.getWireNumber()))
            .putLong(cluster.epoch - epochLag)
            .putInt(leaseMillis * 1000)
            .putLong(getClusterTimeMicros())
            .putInt((int) (serviceNanos / 1000))
            .array());
    byte flags = request.get(ReadFrames.REQUEST_FLAGS_OFFSET);
    request.position(ReadFrames.REQUEST_HEADER_BYTES);
    while (refusal == null && request.hasRemaining()) {
      int[] viewIndexes = new int[request.getChar()];
      int groupKeyCount = request.getChar();
      BitSet[] masks = new BitSet[viewIndexes.length];
      for (int i = 0; i < masks.length; i++) {
        viewIndexes[i] = request.get() & 0xFF;
        byte[] mask = new byte[request.get() * Long.BYTES];
        request.get(mask);
        masks[i] = BitSet.valueOf(mask);
      }
      keyCount += groupKeyCount;
      for (int i = 0; i < groupKeyCount; i++) {
        byte[] key = new byte[request.getChar()];
        request.get(key);
        for (int view = 0; view < viewIndexes.length; view++) {
          if (ByteBuffer.wrap(key).equals(pendingKey)
              && (flags & ReadFrames.FLAG_SKIP_PENDING) != 0) {
            reply.writeBytes(
                allocateBuffer(Integer.BYTES).putInt(ReadFrames.PENDING_ROW_LENGTH).array());
            continue;
          }
          byte[] row = cluster.readRow(viewIds.get(viewIndexes[view]), key, masks[view]);
          reply.writeBytes(allocateBuffer(Integer.BYTES).putInt(row.length).array());
          reply.writeBytes(row);
        }
      }
    }
    if (refusal == null && (flags & ReadFrames.FLAG_DATA_VERSIONS) != 0) {
      reply.writeBytes(new byte[Short.BYTES]);
    }
    return reply.toByteArray();
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  final class FakeConnection implements Connection {
    final Set<RouteKey> routeKeys = new LinkedHashSet<>();
    private final FrameHandler handler;
    private final List<byte[]> bufferedFrames = new ArrayList<>();
    private long updateEpoch;
    String expectedClusterId;

    private FakeConnection(FrameHandler handler) {
      this.handler = handler;
    }

    @Override
    public EventLoop getLoop() {
      return cluster.loop;
    }

    @Override
    public boolean isWritable() {
      return connections.contains(this);
    }

    @Override
    public boolean isUnauthenticated() {
      return refusesToken;
    }

    @Override
    public void close() {
      if (connections.remove(this)) {
        cluster.loop.schedule(ONE_WAY_NANOS, handler::onClosed);
      }
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
      buffer(frame, offset, length);
      flush();
    }

    @Override
    public void buffer(byte[] frame, int offset, int length) {
      bufferedFrames.add(Arrays.copyOfRange(frame, offset, offset + length));
    }

    @Override
    public void flush() {
      writeCount += bufferedFrames.isEmpty() ? 0 : 1;
      bufferedFrames.forEach(frame -> cluster.loop.schedule(ONE_WAY_NANOS, () -> receive(frame)));
      bufferedFrames.clear();
    }

    private void receive(byte[] frame) {
      boolean read = frame[0] == FrameType.READ_REQUEST;
      readCount += read ? 1 : 0;
      if (silent || !isWritable()) {
        return;
      }
      if (read
          && foreignClusterId != null
          && expectedClusterId != null
          && !expectedClusterId.equals(foreignClusterId)) {
        deliver(answerRead(frame, ErrorCode.LEASE_EXPIRED), 0);
        return;
      }
      if (read) {
        long nowNanos = cluster.loop.getNanoTime();
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + serviceNanos;
        deliver(
            answerRead(frame, readRefusal),
            busyUntilNanos - nowNanos + replyDelayMillis * 1_000_000 + jitterNanos.getAsLong());
        return;
      }
      ClientRequest request = ClientFrames.decodeRequest(frame, 0, frame.length);
      if (request.body() instanceof ClientRequest.ExpectCluster expectation) {
        expectedClusterId = expectation.clusterId();
        return;
      }
      cluster.requests.add(request.body());
      if (request.body() instanceof ClientRequest.ResolveRoutes
          && isolatedAtEpoch <= cluster.epoch) {
        return;
      }
      ClientReply.Body scripted = cluster.script.apply(request.body());
      ClientReply.Body body = scripted != null ? scripted : answer(request.body());
      long delayMillis =
          request.body() instanceof ClientRequest.Write
              ? replyDelayMillis
              : request.body() instanceof ClientRequest.Ping ? pongDelayMillis : 0;
      deliver(
          ClientFrames.encodeReply(new ClientReply(request.requestId(), body)),
          delayMillis * 1_000_000
              + (body instanceof ClientReply.Written
                  ? occupyWorker((ClientRequest.Write) request.body())
                  : 0));
    }

    /** Returns the time until the worker has finished {@code write}. */
    private long occupyWorker(ClientRequest.Write write) {
      long nowNanos = cluster.loop.getNanoTime();
      workerBusyUntilNanos = Math.max(workerBusyUntilNanos, nowNanos);
      for (RowBlockReader rows = new RowBlockReader(write.rows()); rows.next(); ) {
        workerBusyUntilNanos += rowServiceNanos;
      }
      return workerBusyUntilNanos - nowNanos;
    }

    private ClientReply.Body answer(ClientRequest.Body body) {
      if (body instanceof ClientRequest.Subscribe) {
        updateEpoch = cluster.epoch;
        return cluster.createUpdate(0, routeKeys);
      } else if (body instanceof ClientRequest.Ping && refusesPings) {
        refusedPingCount++;
        return new ClientReply.Failure(ErrorCode.LEASE_EXPIRED, "no lease", cluster.epoch);
      } else if (body instanceof ClientRequest.Ping || body instanceof ClientRequest.RenewLease) {
        return new ClientReply.Pong(
            Math.min(cluster.epoch, isolatedAtEpoch),
            updateEpoch,
            getClusterTimeMicros(),
            readsPerSecond);
      } else if (body instanceof ClientRequest.ResolveRoutes resolve) {
        routeKeys.addAll(resolve.keys());
        return new ClientReply.Routes(resolve.keys().stream().map(cluster::describeRoute).toList());
      } else if (body instanceof ClientRequest.ReleaseRoutes release) {
        release.keys().forEach(routeKeys::remove);
        return new ClientReply.Done();
      } else if (body instanceof ClientRequest.Proxy) {
        return new ClientReply.Failure(
            ErrorCode.UNAVAILABLE, "the primary does not answer its peers either", cluster.epoch);
      } else if (body instanceof ClientRequest.ReportReads) {
        return new ClientReply.Done();
      } else if (body instanceof ClientRequest.ResolveSource resolve) {
        return new ClientReply.Source(
            cluster.sources.get(resolve.name()), List.of(), cluster.epoch);
      } else if (body instanceof ClientRequest.ResolveView resolve) {
        return new ClientReply.View(
            cluster.getView(resolve.name() + "@" + resolve.number()), cluster.epoch);
      }
      ClientRequest.Write write = (ClientRequest.Write) body;
      if (!cluster.shards.get(write.shardId()).primary().equals(id)) {
        return new ClientReply.Failure(ErrorCode.NOT_PRIMARY, "not the primary", cluster.epoch);
      }
      for (RowBlockReader rows = new RowBlockReader(write.rows()); rows.next(); ) {
        if (write.sharesQueue() && rows.getTableId() == costlySourceId) {
          return new ClientReply.CostlySources(List.of(costlySourceId));
        }
      }
      savedWrites.add(write);
      BitSet supersededRows = new BitSet();
      int index = 0;
      for (RowBlockReader rows = new RowBlockReader(write.rows()); rows.next(); index++) {
        supersededRows.set(
            index, RowHeader.getEventTimeMicros(write.rows(), rows.getRowOffset()) < floorMicros);
      }
      return new ClientReply.Written(supersededRows);
    }

    private void reply(long requestId, ClientReply.Body body) {
      deliver(ClientFrames.encodeReply(new ClientReply(requestId, body)), 0);
    }

    private void deliver(byte[] frame, long delayNanos) {
      cluster.loop.schedule(
          ONE_WAY_NANOS + delayNanos,
          () -> {
            if (isWritable()) {
              handler.onFrame(frame, 0, frame.length);
              handler.onBatchEnd();
            }
          });
    }
  }
}
