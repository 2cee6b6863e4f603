package dev.genlock.harness.valkey;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.harness.bench.CheckedRead;
import dev.genlock.harness.bench.Target;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One client instance, with one connection to each shard. A read sends one HMGET for each distinct
 * key, and a write one HSET for each row. Used only on its loop.
 */
final class ValkeyClient implements Target.ReadClient, Target.WriteClient {
  private static final byte[] HMGET = "HMGET".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] HSET = "HSET".getBytes(StandardCharsets.US_ASCII);

  private final ValkeyCluster cluster;
  private final HashSchema schema;
  private final EventLoop loop;
  private final long timeoutNanos;
  private final RespConnection[] connections;
  private final Map<WorkloadView, RowEncoder> encoders = new HashMap<>();
  private final AtomicLong readMessageCount = new AtomicLong();
  private final boolean[] usedShards;
  private int pendingReadCount;

  ValkeyClient(ValkeyCluster cluster, HashSchema schema, EventLoop loop, Duration readTimeout) {
    this.cluster = cluster;
    this.schema = schema;
    this.loop = loop;
    timeoutNanos = readTimeout.toNanos();
    connections = new RespConnection[cluster.getShardCount()];
    Arrays.setAll(connections, shard -> new RespConnection(loop));
    usedShards = new boolean[connections.length];
  }

  /** Connects to the given copy of each shard. May be called from any thread. */
  CompletableFuture<ValkeyClient> open(NettyNetwork network, int copy) {
    CompletableFuture<?>[] opened = new CompletableFuture<?>[connections.length];
    Arrays.setAll(
        opened,
        shard ->
            connections[shard].open(
                network, cluster.getPort(shard, copy), cluster.getSslContext()));
    return CompletableFuture.allOf(opened).thenApply(connected -> this);
  }

  /** Returns the nodes that reads were sent to, summed over the reads. Thread-safe. */
  long getReadMessageCount() {
    return readMessageCount.get();
  }

  @Override
  public void read(CheckedRead call) {
    if (pendingReadCount >= ClientOptions.DEFAULT.maxReadsInFlight()) {
      call.onFailure(new GenlockException(ErrorCode.OVERLOADED, "too many reads are in flight"));
      return;
    }
    pendingReadCount++;
    HashSchema.Plan plan = schema.getPlan(call.getDeployment());
    call.setGenerations(plan.generations());
    int entityCount = plan.firstViewIndexes().length - 1;
    PendingRead read = new PendingRead(call, plan, entityCount);
    for (int entityIndex = 0; entityIndex < entityCount; entityIndex++) {
      if (call.getVectorCount() == 1) {
        read.lookups[entityIndex] = sendLookup(read, entityIndex, call.getKey(0, entityIndex));
        continue;
      }
      int entity = entityIndex;
      Map<Long, Lookup> lookupsByKey = new HashMap<>();
      for (int vectorIndex = 0; vectorIndex < call.getVectorCount(); vectorIndex++) {
        read.lookups[vectorIndex * entityCount + entity] =
            lookupsByKey.computeIfAbsent(
                call.getKey(vectorIndex, entity), key -> sendLookup(read, entity, key));
      }
    }
    int shardCount = 0;
    for (int shard = 0; shard < usedShards.length; shard++) {
      shardCount += usedShards[shard] ? 1 : 0;
      usedShards[shard] = false;
    }
    readMessageCount.setRelease(readMessageCount.getPlain() + shardCount);
  }

  @Override
  public CompletableFuture<Void> write(WorkloadView view, long[] keys, long[] eventTimesMicros) {
    RowEncoder encoder = encoders.computeIfAbsent(view, ValkeyClient::createEncoder);
    RowBlockWriter block = new RowBlockWriter();
    for (int i = 0; i < keys.length; i++) {
      encoder.appendRow(block, keys[i], eventTimesMicros[i]);
    }
    return writeBlock(view, block);
  }

  static RowEncoder createEncoder(WorkloadView view) {
    return new RowEncoder(view, PackedVector.GENERATION, view.getIndex());
  }

  CompletableFuture<Void> writeBlock(WorkloadView view, RowBlockWriter rowBlock) {
    byte[] block = rowBlock.getBuffer();
    RespConnection.ReplyCounter replies = new RespConnection.ReplyCounter(rowBlock.getRowCount());
    for (RowBlockReader rows = new RowBlockReader(block, 0, rowBlock.size()); rows.next(); ) {
      byte[] key =
          schema.encodeKey(
              view.getEntity().index(), LittleEndian.getLong(block, rows.getKeyOffset()));
      RespConnection connection = connections[cluster.getShard(HashSchema.getSlot(key))];
      connection.beginCommand(4, replies);
      connection.writeArgument(HSET);
      connection.writeArgument(key);
      connection.writeArgument(schema.getField(view));
      connection.writeArgument(block, rows.getRowOffset(), rows.getRowLength());
    }
    return replies;
  }

  private Lookup sendLookup(PendingRead read, int entityIndex, long key) {
    int firstView = read.plan.firstViewIndexes()[entityIndex];
    int viewCount = read.plan.firstViewIndexes()[entityIndex + 1] - firstView;
    Lookup lookup = new Lookup(read, viewCount);
    read.pendingLookupCount++;
    byte[] encodedKey = schema.encodeKey(entityIndex, key);
    int shard = cluster.getShard(HashSchema.getSlot(encodedKey));
    usedShards[shard] = true;
    RespConnection connection = connections[shard];
    connection.beginCommand(2 + viewCount, lookup);
    connection.writeArgument(HMGET);
    connection.writeArgument(encodedKey);
    for (int i = 0; i < viewCount; i++) {
      connection.writeArgument(read.plan.fields()[firstView + i]);
    }
    return lookup;
  }

  private final class PendingRead {
    final CheckedRead call;
    final HashSchema.Plan plan;
    final int entityCount;

    /** For each vector in turn, one lookup per entity. */
    final Lookup[] lookups;

    final long deadlineNanos = loop.getNanoTime() + timeoutNanos;
    int pendingLookupCount;
    @Nullable GenlockException failure;

    PendingRead(CheckedRead call, HashSchema.Plan plan, int entityCount) {
      this.call = call;
      this.plan = plan;
      this.entityCount = entityCount;
      lookups = new Lookup[call.getVectorCount() * entityCount];
    }

    void finishLookup() {
      if (--pendingLookupCount > 0) {
        return;
      }
      pendingReadCount--;
      if (failure != null) {
        call.onFailure(failure);
      } else if (loop.getNanoTime() - deadlineNanos > 0) {
        call.onFailure(new GenlockException(ErrorCode.TIMEOUT, "the reply came after the timeout"));
      } else {
        byte[][][] rows = new byte[call.getVectorCount()][][];
        Arrays.setAll(rows, this::getRows);
        call.complete(new PackedBatch(plan.layout(), rows));
      }
    }

    private byte[][] getRows(int vectorIndex) {
      byte[][] rows = new byte[plan.fields().length][];
      for (int entityIndex = 0; entityIndex < entityCount; entityIndex++) {
        byte[][] part = lookups[vectorIndex * entityCount + entityIndex].rows;
        System.arraycopy(part, 0, rows, plan.firstViewIndexes()[entityIndex], part.length);
      }
      return rows;
    }
  }

  private static final class Lookup implements RespConnection.ReplyHandler {
    private final PendingRead read;
    final byte[][] rows;

    Lookup(PendingRead read, int viewCount) {
      this.read = read;
      rows = new byte[viewCount][];
    }

    @Override
    public void onReply(byte[] buffer, int[] offsets, int[] lengths) {
      for (int i = 0; i < rows.length; i++) {
        if (lengths[i] >= 0) {
          rows[i] = Arrays.copyOfRange(buffer, offsets[i], offsets[i] + lengths[i]);
        }
      }
      read.finishLookup();
    }

    @Override
    public void onFailure(GenlockException error) {
      read.failure = error;
      read.finishLookup();
    }
  }
}
