package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.NodeMessage.CompletedBackfill;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.congestion.EntryBudget;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.Primary;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.BatchLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Accepts writes for the shards that this node leads, and schedules their entries.
 *
 * <p>Entries are built in the rounds of a {@link RoundScheduler}, so that the entries of all shards
 * share their frames and disk syncs.
 */
public final class Materializer {

  private static final long MAX_WAITING_BYTES_PER_SHARD = 4 << 20;
  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final long REPORT_INTERVAL_NANOS = 1_000_000_000;

  /** Bounds the completed backfills that all nodes together report to 50,000 a second. */
  private static final long REPORT_INTERVAL_PER_BACKFILL_NANOS = 20_000;

  private final EventLoop loop;
  private final RegistrySession session;
  private final ReplicaSet replicas;
  private final BatchLimits limits;
  private final EntryBudget entryBudget;
  private final BooleanSupplier hasFreeMemory;
  private final GenerationIndex generations;
  private final EntryBuilder builder;
  private final BackfillPacer backfillPacer;
  private final TreeMap<Integer, ShardWriter> writers = new TreeMap<>();
  private final Set<ShardWriter> scheduled = new LinkedHashSet<>();
  private final RoundScheduler rounds;
  private long nextReportNanos;
  private long earliestReportNanos;

  public Materializer(
      EventLoop loop,
      RegistrySession session,
      ReplicaSet replicas,
      TransformCompiler compiler,
      BatchLimits limits,
      EntryBudget entryBudget,
      BooleanSupplier hasFreeMemory) {
    this.loop = loop;
    this.session = session;
    this.replicas = replicas;
    this.limits = limits;
    this.entryBudget = entryBudget;
    this.hasFreeMemory = hasFreeMemory;
    generations =
        new GenerationIndex(
            loop, compiler, () -> writers.values().forEach(ShardWriter::handleGenerationChange));
    builder = new EntryBuilder(generations);
    rounds = new RoundScheduler(loop, limits.writeBytes(), this::runRound);
    nextReportNanos = loop.getNanoTime();
    earliestReportNanos = nextReportNanos;
    backfillPacer = new BackfillPacer(nextReportNanos);
  }

  /** Follows a new image, after the replicas have. */
  public void updateImage(ClusterImage image, List<ImageDelta> deltas) {
    generations.update(image, deltas);
    for (ShardReplica replica : replicas.getAll()) {
      Primary primary = replica.getPrimary();
      int shardId = replica.getState().getShardId();
      if (primary != null && !writers.containsKey(shardId)) {
        int keyspaceId = Objects.requireNonNull(image.rosters().get(shardId)).keyspaceId();
        ShardWriter writer =
            new ShardWriter(this, generations, primary, replica.getState(), keyspaceId);
        primary.setListener(writer);
        writers.put(shardId, writer);
        schedule(writer);
      }
    }
  }

  /** Returns whether a view of the image still lacks its compiled transform. */
  public boolean isCompiling() {
    return generations.isCompiling();
  }

  /**
   * Runs {@code task}, which submits a write of {@code byteCount} bytes, on the loop in time for
   * the next round. Unlike {@link EventLoop#execute}, it does not wake a busy node's loop.
   * Thread-safe.
   */
  public void executeBeforeRound(int byteCount, Runnable task) {
    if (byteCount >= limits.writeBytes() / 4) {
      // A bulk write may complete a batch, which does not wait for the interval.
      loop.execute(task);
    } else {
      rounds.addArrival(byteCount, task);
    }
  }

  /** Queues a write, or throws. {@code callback} receives null once it is saved, or the failure. */
  public void write(ClientRequest.Write write, Consumer<@Nullable GenlockException> callback) {
    ShardWriter writer = writers.get(write.shardId());
    if (writer == null) {
      throw new GenlockException(
          ErrorCode.NOT_PRIMARY,
          "node " + session.getSelf().nodeId() + " is not the primary of shard " + write.shardId());
    }
    if (isQueueFull(writer)) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "shard "
              + write.shardId()
              + " has "
              + writer.getWaitingBytes()
              + " bytes of waiting writes");
    }
    if (!hasFreeMemory.getAsBoolean()) {
      throw new GenlockException(
          ErrorCode.INSUFFICIENT_MEMORY,
          "the tables of node %s have reached its memory limit; add nodes or retire generations"
              .formatted(session.getSelf().nodeId()));
    }
    Keyspace keyspace =
        Objects.requireNonNull(session.getImage().keyspaces().get(writer.getKeyspaceId()));
    Reshard reshard = keyspace.reshard();
    if (reshard != null && reshard.phase() != Reshard.Phase.COPYING) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the keyspace of shard " + write.shardId() + " is switching to new shards");
    }
    WriteValidator.validate(write, keyspace, generations, getClusterTimeMicros());
    writer.add(
        new ShardWriter.Write(
            write.rows(), write.kind() == ClientRequest.WriteKind.PUSH, getNanoTime(), callback));
  }

  /** Returns the completed backfills that the image still shows as running, if a report is due. */
  public List<CompletedBackfill> collectCompletedBackfills() {
    long now = loop.getNanoTime();
    if (now - nextReportNanos < 0 || now - earliestReportNanos < 0) {
      return List.of();
    }
    nextReportNanos = now + REPORT_INTERVAL_NANOS;
    List<CompletedBackfill> completed = new ArrayList<>();
    for (GenerationIndex.View view : generations.getViews()) {
      ViewGeneration generation = view.generation;
      if (view.stopping || generation.state() != GenerationState.BACKFILLING) {
        continue;
      }
      List<Integer> shardIds =
          writers.values().stream()
              .filter(
                  writer ->
                      writer
                              .getState()
                              .findCompleteRows(generation.id(), generation.backfillEpoch())
                          != null)
              .map(ShardWriter::getShardId)
              .toList();
      if (!shardIds.isEmpty()) {
        completed.add(new CompletedBackfill(generation.id(), generation.backfillEpoch(), shardIds));
      }
    }
    long intervalNanos =
        REPORT_INTERVAL_PER_BACKFILL_NANOS * completed.size() * session.getImage().nodes().size();
    // The jitter keeps the nodes from repeating their reports at the same time.
    earliestReportNanos = now + intervalNanos / 2 + loop.getRandom().nextLong(intervalNanos + 1);
    return completed;
  }

  Collection<ShardWriter> getWriters() {
    return writers.values();
  }

  @Nullable ShardWriter findWriter(int shardId) {
    return writers.get(shardId);
  }

  boolean hasCapacity(ShardWriter writer) {
    return !isQueueFull(writer) && hasFreeMemory.getAsBoolean();
  }

  private boolean isQueueFull(ShardWriter writer) {
    long waitingBytes = 0;
    for (ShardWriter other : writers.values()) {
      waitingBytes += other.getWaitingBytes();
    }
    return writer.getWaitingBytes() > MAX_WAITING_BYTES_PER_SHARD
        || waitingBytes > MAX_WAITING_BYTES;
  }

  long getNanoTime() {
    return loop.getNanoTime();
  }

  long getClusterTimeMicros() {
    return session.getClusterTimeMicros();
  }

  void reportBackfillsSoon() {
    nextReportNanos = loop.getNanoTime();
    if (nextReportNanos - earliestReportNanos >= 0) {
      session.renewSoon();
    }
  }

  void remove(ShardWriter writer) {
    writers.remove(writer.getShardId());
    scheduled.remove(writer);
  }

  void schedule(ShardWriter writer) {
    if (writer.hasWork()) {
      scheduled.add(writer);
      if (writer.hasFullBatch(limits)) {
        rounds.requestImmediateRound();
      } else {
        rounds.requestRound();
      }
    }
  }

  /** Readers hold the committed rows as pending, so they are told now. */
  void scheduleAfterCommit(ShardWriter writer) {

    schedule(writer);
    writer.announceCommit();
  }

  boolean tryBeginBackfillPage() {
    return backfillPacer.tryBeginPage(loop.getNanoTime()) && hasFreeMemory.getAsBoolean();
  }

  void endBackfillPage() {
    backfillPacer.endPage(loop.getNanoTime());
  }

  /**
   * Returns the number of entries. Stops after one batch's worth of work, so that peers' messages
   * are handled in between.
   */
  private int runRound() {
    int inputBytes = 0;
    int entryCount = 0;
    for (ShardWriter writer : List.copyOf(scheduled)) {
      if (inputBytes >= limits.writeBytes()) {
        rounds.requestImmediateRound();
        break;
      }
      scheduled.remove(writer);
      if (writer.hasWork() && writer.tryBeginEntry(loop.getNanoTime(), limits)) {
        int entryBytes = writer.appendEntry(builder, entryBudget.getLimits(), getNanoTime());
        entryBudget.recordEntry(entryBytes);
        inputBytes += entryBytes;
        entryCount++;
      }
      schedule(writer);
    }
    if (!scheduled.isEmpty()) {
      rounds.requestRound();
    }
    return entryCount;
  }
}
