package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.NodeMessage.CompletedBackfill;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.congestion.EntryBudget;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.lease.ReferenceInterval;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.generation.TransformCompiler;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.row.WriteValidator;
import dev.genlock.store.materialization.write.MemoryGuard;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardRole;
import dev.genlock.store.materialization.write.WorkerPool;
import dev.genlock.store.replication.DelayTimes;
import dev.genlock.store.replication.Primary;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardLinks;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.round.RoundPlan;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.TableCommand;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Accepts writes for the shards that this node leads, and schedules their entries.
 *
 * <p>Entries are built in the rounds of a {@link RoundScheduler}, so that the entries of all shards
 * share their frames and disk syncs.
 */
public final class Materializer {

  private static final long MAX_WAITING_BYTES_PER_QUEUE = 4 << 20;

  /** Replace loads and sources with costly expressions may fill half of this. */
  private static final long MAX_WAITING_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** A shard takes 2.5 MB/s with the default limits before its batches are full. */
  private static final long ROUND_NANOS_PER_BATCH = 50_000_000;

  private static final long REPORT_INTERVAL_NANOS = 1_000_000_000;

  /** Bounds the completed backfills that all nodes together report to 50,000 a second. */
  private static final long REPORT_INTERVAL_PER_BACKFILL_NANOS = 20_000;

  private final EventLoop loop;
  private final NodeSession session;
  private final ReplicaSet replicas;
  private final ShardLinks links;
  private final BatchLimits limits;
  private final EntryBudget entryBudget;
  private final GenerationIndex generations;
  private final NodeContext node;
  private final WorkReporter reporter;
  private final TreeMap<Integer, ShardWriter> writers = new TreeMap<>();
  private final Set<ShardWriter> scheduled = new LinkedHashSet<>();
  private final RoundScheduler rounds;
  private final ReplicaSummaries summaries;
  private int unsavedLayoutCount;
  private long nextReportNanos;
  private long earliestReportNanos;

  public Materializer(
      EventLoop loop,
      NodeSession session,
      ReplicaSet replicas,
      ShardLinks links,
      TransformCompiler compiler,
      WorkerPool workers,
      BatchLimits limits,
      EntryBudget entryBudget,
      MemoryGuard memory,
      int loopCount) {
    this.loop = loop;
    this.session = session;
    this.replicas = replicas;
    this.links = links;
    this.limits = limits;
    this.entryBudget = entryBudget;
    generations = new GenerationIndex(loop, compiler, this::handleImageChange);
    node =
        new NodeContext(
            loop,
            limits,
            generations,
            workers,
            memory,
            session::hasLease,
            micros -> session.getLease().limitRemovalTimeMicros(micros));
    node.loopCount = loopCount;
    summaries = new ReplicaSummaries(loop, replicas, generations, loopCount);
    reporter = new WorkReporter(session, replicas, node);
    rounds =
        new RoundScheduler(
            loop,
            limits.writeBytes(),
            links::getRoundPlan,
            this::getSharedTimeNanos,
            () -> loopCount * links.takeDirectPeerCount(),
            links::getSpeedup,
            new RoundTask());
    nextReportNanos = loop.getNanoTime();
    earliestReportNanos = nextReportNanos;
  }

  /** Follows a new image, after the replicas have. */
  public void updateImage(ClusterImage image, List<ImageDelta> deltas) {
    if (deltas.stream().anyMatch(this::changesRetainedRows)) {
      // A salvage interprets the next entries by the saved layout.
      unsavedLayoutCount++;
      session
          .getSavedLayout()
          .runWhenSaved(image.epoch(), () -> loop.execute(this::handleSavedLayout));
    }
    generations.update(image, deltas);
    if (node.erasures.update(image, deltas)
        || deltas.stream().anyMatch(delta -> !delta.keyspaces().isEmpty())) {
      handleImageChange();
    }
    for (ShardReplica replica : replicas.getAll()) {
      Primary primary = replica.getPrimary();
      int shardId = replica.getState().getShardId();
      if (primary != null && !writers.containsKey(shardId)) {
        Roster roster = Objects.requireNonNull(image.rosters().get(shardId));
        ShardWriter writer = new ShardWriter(this, node, primary, replica.getState(), roster);
        primary.setListener(writer);
        writers.put(shardId, writer);
        schedule(writer);
      }
    }
  }

  /** Returns whether {@code delta} adds or removes a source, or changes a retention. */
  private boolean changesRetainedRows(ImageDelta delta) {
    return delta.fromEpoch() == 0
        || !delta.sources().removed().isEmpty()
        || delta.sources().updated().stream()
            .anyMatch(
                source -> {
                  IndexedSource previous = generations.findSource(source.id());
                  return previous == null
                      || !Objects.equals(
                          previous.generation().definition().retention(),
                          source.definition().retention());
                });
  }

  private void handleSavedLayout() {
    unsavedLayoutCount--;
    writers.values().forEach(this::schedule);
  }

  /** Returns whether entries must wait until the layout is on this node's disk. */
  boolean awaitsLayout() {
    return unsavedLayoutCount > 0;
  }

  /** Starts the sweeps that are due, resumes work that waited for memory, and reports on it. */
  public void tick() {
    node.backfillPacer.setSpareCpu(links.getSpareCpu());
    node.mergePacer.setSpareCpu(links.getSpareCpu());
    node.speedup = links.getSpeedup();

    long nowNanos = loop.getNanoTime();
    for (ShardWriter writer : writers.values()) {
      writer.producer.background.sweeper.tick(nowNanos);
      schedule(writer);
    }
    reporter.tick(writers.values());
    summaries.update(session.getClusterTimeMicros());
  }

  /**
   * Returns the compiled features of a view that a lease may still admit, or null while they
   * compile. Thread-safe.
   */
  public @Nullable ViewTransform findTransform(int viewId) {
    return generations.findTransform(viewId);
  }

  /**
   * Returns the rows of a view's running backfill in a shard that this node leads, or {@code
   * Long.MAX_VALUE} if none runs.
   */
  public long getBackfilledRowCount(int shardId, int viewId) {
    ShardWriter writer = writers.get(shardId);
    return writer == null ? 0 : writer.producer.background.getBackfilledRowCount(viewId);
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
    rounds.addArrival(byteCount, task);
  }

  /** Queues a write, or throws. One of the two callbacks receives its outcome. */
  public void write(
      ClientRequest.Write write,
      Consumer<ClientReply.Body> onReply,
      Consumer<GenlockException> onFailure) {
    ShardWriter writer = writers.get(write.shardId());
    if (writer == null) {
      throw new GenlockException(
          ErrorCode.NOT_PRIMARY,
          "node " + session.getSelf().nodeId() + " is not the primary of shard " + write.shardId());
    }
    Keyspace keyspace =
        Objects.requireNonNull(session.getImage().keyspaces().get(writer.getKeyspaceId()));
    Reshard reshard = keyspace.reshard();
    if (reshard != null && reshard.phase() != Reshard.Phase.COPYING) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the keyspace of shard " + write.shardId() + " is switching to new shards");
    }
    WriteValidator.validate(write, keyspace, generations, session.getClusterTimeMicros());
    Roster roster = Objects.requireNonNull(session.getImage().rosters().get(write.shardId()));
    node.memory.checkWrite(writer.getState(), write, roster.durable());
    ShardReplica replica = getReplica(writer);
    Write.Callback callback =
        (supersededRows, failure) -> {
          if (failure == null) {
            replica.runWhenVisible(
                () ->
                    onReply.accept(
                        new ClientReply.Written(supersededRows, describeNextRound(replica))));
          } else {
            onFailure.accept(failure);
          }
        };
    Write accepted = Write.create(write, generations, loop.getNanoTime(), callback);
    List<Integer> costlySourceIds = accepted.listCostlySourceIds();
    if (write.sharesQueue() && !costlySourceIds.isEmpty()) {
      onReply.accept(new ClientReply.CostlySources(costlySourceIds));
    } else if (!tryEnqueue(
        writer, accepted, costlySourceIds.isEmpty() ? 0 : costlySourceIds.getFirst())) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "shard %d has %d bytes of waiting writes"
              .formatted(write.shardId(), writer.producer.waiting.getByteCount()));
    }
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
      if (view.stopping
          || generation.state() != GenerationState.BACKFILLING
          || !summaries.isSummarized(view, session.getClusterTimeMicros())) {
        continue;
      }
      List<Integer> shardIds =
          writers.values().stream()
              .filter(
                  writer ->
                      writer.getState().isViewComplete(generation.id(), generation.backfillEpoch())
                          && getReplica(writer)
                              .isVisible(TableCommand.Kind.COMPLETE_VIEW, generation.id()))
              .map(ShardWriter::getShardId)
              .toList();
      if (!shardIds.isEmpty()) {
        completed.add(new CompletedBackfill(generation.id(), generation.backfillEpoch(), shardIds));
      }
    }
    long intervalNanos =
        REPORT_INTERVAL_PER_BACKFILL_NANOS
            * node.loopCount
            * completed.size()
            * session.getImage().nodes().size();
    // The jitter keeps the nodes from repeating their reports at the same time.
    earliestReportNanos = now + intervalNanos / 2 + loop.getRandom().nextLong(intervalNanos + 1);
    return completed;
  }

  private ShardReplica getReplica(ShardWriter writer) {
    return Objects.requireNonNull(replicas.find(writer.getShardId()));
  }

  /** The rows of a delayed shard are visible once per interval, so clients send them as rarely. */
  private ClientReply.NextRound describeNextRound(ShardReplica replica) {
    return replica.getState().getReadSchedule() == null
        ? rounds.describeNextRound()
        : new ClientReply.NextRound(
            (int) (DelayTimes.computeNextRoundDelay(loop.getNanoTime()) / 1000),
            (int) (DelayTimes.INTERVAL_NANOS / 1000));
  }

  Collection<ShardWriter> getWriters() {
    return writers.values();
  }

  @Nullable ShardWriter findWriter(int shardId) {
    return writers.get(shardId);
  }

  /** Queues the rows that an old shard of a reshard exported, unless the node cannot take them. */
  void importRows(ShardWriter writer, long importId, byte[] rows, Runnable onSaved) {
    if (writer.imports.isSaved(importId)) {
      onSaved.run();
      return;
    }
    if (writer.imports.isPending(importId)) {
      return;
    }
    Write.Callback callback =
        (_, failure) -> {
          writer.imports.markCompleted(importId, failure == null);
          if (failure == null) {
            onSaved.run();
          } else if (!failure.getCode().isRetryable()) {
            writer.importFailure = failure;
          }
        };
    if (node.memory.allowsBackgroundWork() && !node.memory.awaitsCheckpoints()) {
      Write copy =
          Write.createCopy(rows, Write.Kind.IMPORT, generations, loop.getNanoTime(), callback);
      if (tryEnqueue(writer, copy, copy.findCostlySourceId())) {
        writer.imports.markPending(importId);
      }
    }
  }

  private boolean tryEnqueue(ShardWriter writer, Write write, int costlySourceId) {
    long waitingBytes = 0;
    for (ShardWriter other : writers.values()) {
      waitingBytes += other.producer.waiting.getByteCount();
    }
    boolean isBulk = costlySourceId != 0 || write.kind == Write.Kind.SNAPSHOT;
    if (writer.producer.waiting.getByteCount(costlySourceId, write) > MAX_WAITING_BYTES_PER_QUEUE
        || waitingBytes * node.loopCount > (isBulk ? MAX_WAITING_BYTES / 2 : MAX_WAITING_BYTES)) {
      return false;
    }
    writer.producer.waiting.add(costlySourceId, write);
    schedule(writer);
    return true;
  }

  private void handleImageChange() {
    node.expander.clear();
    writers.values().forEach(ShardWriter::handleImageChange);
  }

  /** Returns false for an idle shard of a reshard. */
  ShardRole getRole(ShardWriter writer) {
    Keyspace keyspace = session.getImage().keyspaces().get(writer.getKeyspaceId());
    if (keyspace == null || !keyspace.shardIds().contains(writer.getShardId())) {
      return ShardRole.IDLE;
    }
    return keyspace.reshard() == null ? ShardRole.STABLE : ShardRole.RESHARDING;
  }

  void addUncommittedBytes(long byteCount) {
    node.uncommittedBytes += byteCount;
  }

  void reportBackfillsWhenVisible(ShardWriter writer) {
    getReplica(writer).runWhenVisible(this::reportBackfillsSoon);
  }

  private void reportBackfillsSoon() {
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
      if (writer.hasFullBatch(limits.scaleWrites(node.entryScale)) && node.allowsLargeEntries()) {
        rounds.requestImmediateRound();
      } else {
        rounds.requestRound();
      }
    }
  }

  /** Readers hold the committed rows as pending, so they are told now. */
  void scheduleAfterCommit(ShardWriter writer) {
    schedule(writer);
    boolean hasMissedRound =
        links.getRoundPlan().leadsRelayedShard() && loop.getNanoTime() - writer.nextRoundNanos > 0;
    if (writer.hasWork() && (hasMissedRound || writer.hasDeferredWrites())) {
      rounds.requestExtraRound();
    }
    writer.announceCommit();
  }

  /** Relays wait only a few milliseconds, and wall clocks may differ by more. */
  private long getSharedTimeNanos() {
    ReferenceInterval reference =
        links.getRoundPlan().leadsRelayedShard()
            ? session.getReferenceClocks().chooseReference()
            : null;
    return reference == null
        ? loop.getWallTimeMicros() * 1000
        : reference.getLatestNanos(loop.getNanoTime());
  }

  /** A compiler option names this class, which it could not reliably do for a lambda. */
  private final class RoundTask implements IntSupplier {
    @Override
    public int getAsInt() {
      return runRound();
    }
  }

  /**
   * Returns the number of entries. Stops after one batch's worth of work, so that peers' messages
   * are handled in between.
   */
  private int runRound() {
    int inputBytes = 0;
    int entryCount = 0;
    node.entryScale = (int) Math.ceilDiv(rounds.getIntervalNanos(), ROUND_NANOS_PER_BATCH);
    long startNanos = loop.getNanoTime();
    for (ShardWriter writer : List.copyOf(scheduled)) {
      long nowNanos = loop.getNanoTime();
      if (inputBytes >= limits.writeBytes()
          || (entryCount > 0 && nowNanos - startNanos > RoundPlan.SHORT_ROUND_NANOS)) {
        rounds.requestImmediateRound();
        break;
      }
      scheduled.remove(writer);
      if (writer.hasWork()) {
        int entryBytes =
            writer.appendEntry(
                entryBudget.getLimits().scaleWrites(node.entryScale),
                session.getClusterTimeMicros());
        // Rows that are not sent show nothing about the capacity of the link.
        entryBudget.recordEntry(
            (entryBytes - writer.producer.getOmittedWriteBytes()) / node.entryScale);
        inputBytes += entryBytes;
        entryCount++;
        writer.nextRoundNanos = rounds.getNextRoundNanos();
      }
      schedule(writer);
    }
    if (!scheduled.isEmpty()) {
      rounds.requestRound();
    }
    return entryCount;
  }
}
