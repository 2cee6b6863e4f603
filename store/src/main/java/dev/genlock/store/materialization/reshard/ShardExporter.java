package dev.genlock.store.materialization.reshard;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.replication.PeerMessage.Import;
import dev.genlock.store.replication.ReplicaContext;
import dev.genlock.store.replication.ShardLinks;
import dev.genlock.store.replication.SilenceDetector;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.state.VersionScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Copies the source rows of an old shard to the new shards of a reshard, whose primaries put them
 * into the same data versions, which the table ids of exported rows name. It scans the tables once
 * and forwards every write that commits meanwhile or later. Row order makes the two streams
 * commute. A new primary starts again.
 */
public final class ShardExporter {
  private static final int RETRY_TICKS = 10;
  private static final int MAX_RETRY_TICKS = 80;

  /** A destination that answers later than this would make the seal time out. */
  private static final int MAX_READY_SILENT_TICKS = 30;

  /**
   * The chunks that all old shards together may have undelivered for one new shard, which its queue
   * of waiting writes holds. A smaller window is split into many small frames, or waits for rounds.
   */
  private static final int CHUNKS_PER_NEW_SHARD = 12;

  private static final int MAX_WINDOW_CHUNKS = 32;
  private static final int MAX_IMPORTS_IN_FLIGHT = 4;

  private final ShardState state;
  private final List<Integer> newShardIds;
  private final NodeSession session;
  private final ShardLinks links;
  private final RandomGenerator random;
  private final int chunkBytes;
  private final long windowChunkCount;
  private final ExportBacklog nodeBacklog;
  private final Map<Integer, Destination> destinations = new TreeMap<>();
  private final ArrayDeque<VersionScan> scans = new ArrayDeque<>();
  private long backlogBytes;
  private boolean hasBacklogChanged;

  private static final class Destination {
    final ArrayDeque<RowBlockWriter> blocks = new ArrayDeque<>();
    final List<Import> inFlight = new ArrayList<>();

    int silentTicks;

    /** The value of {@code silentTicks} at the last retransmission. */
    int retriedTicks;
  }

  /** {@code state} must hold every entry of earlier primaries. */
  public ShardExporter(
      ShardState state,
      int oldShardCount,
      List<Integer> newShardIds,
      NodeSession session,
      ShardLinks links,
      RandomGenerator random,
      int chunkBytes,
      ExportBacklog nodeBacklog) {
    this.nodeBacklog = nodeBacklog;
    this.state = state;
    this.newShardIds = newShardIds;
    this.session = session;
    this.links = links;
    this.random = random;
    this.chunkBytes = chunkBytes;
    windowChunkCount =
        Math.clamp(CHUNKS_PER_NEW_SHARD * newShardIds.size() / oldShardCount, 1, MAX_WINDOW_CHUNKS);
    restart();
  }

  /**
   * Returns true if {@code shardIds} are this exporter's target shards. They can change between two
   * images, because one image may contain both a cancellation and the start of the next reshard.
   */
  public boolean exportsTo(List<Integer> shardIds) {
    return newShardIds.equals(shardIds);
  }

  public long getBacklogBytes() {
    return backlogBytes;
  }

  /** Returns whether sealing the shard would leave at most two rounds of imports. */
  public boolean isNearlyDrained() {
    return scans.isEmpty()
        && destinations.values().stream()
            .allMatch(
                destination ->
                    destination.blocks.size() + destination.inFlight.size() <= 2
                        && destination.silentTicks < MAX_READY_SILENT_TICKS);
  }

  /** Returns whether rows were committed or delivered since the last call, and the scan is over. */
  public boolean takeProgress() {
    boolean hasProgress = hasBacklogChanged && scans.isEmpty();
    hasBacklogChanged = false;
    return hasProgress;
  }

  /** Returns whether the new shards have saved every committed row. */
  public boolean isDrained() {
    return scans.isEmpty() && backlogBytes == 0;
  }

  /**
   * Exports the source rows of the entry that was just applied. New shards remove rows themselves.
   */
  public void forward(RowBlockReader committedRows) {
    if (nodeBacklog.isFull() && backlogBytes > 4L * chunkBytes) {
      restart();
      return;
    }
    while (committedRows.next()) {
      int tableId = committedRows.getTableId();
      if (committedRows.getRowLength() > 0 && !TableIds.isArchiveRemoval(tableId)) {
        enqueueRow(getVersionId(tableId), committedRows, chunkBytes);
      }
    }
  }

  public void handleAck(long importId) {
    for (Destination destination : destinations.values()) {
      for (Import message : destination.inFlight) {
        if (message.importId() == importId) {
          addBacklog(-message.rows().length);
          destination.inFlight.remove(message);
          destination.silentTicks = 0;
          destination.retriedTicks = 0;
          break;
        }
      }
    }
    advance();
  }

  public void tick() {
    for (Destination destination : destinations.values()) {
      if (!destination.inFlight.isEmpty()
          && !links.getCopyBudget().hasWaitingMessages()
          && ++destination.silentTicks - destination.retriedTicks >= computeRetryTicks()) {
        destination.retriedTicks = destination.silentTicks;
        destination.inFlight.forEach(message -> submitImport(destination, message));
      }
      if (destination.silentTicks > SilenceDetector.PROBE_DELAY_TICKS) {
        Roster roster = session.getImage().rosters().get(destination.inFlight.getFirst().shardId());
        if (roster != null) {
          links.awaitReply(roster.primary());
        }
      }
    }
    advance();
  }

  /** On a slow link, an import waits behind the others, which are sent and then replicated. */
  private long computeRetryTicks() {
    long queueNanos = 2 * links.getCopyBudget().estimateSendNanos(nodeBacklog.byteCount);
    return Math.min(MAX_RETRY_TICKS, RETRY_TICKS + queueNanos / ReplicaContext.TICK_NANOS);
  }

  private void restart() {
    destinations.values().forEach(destination -> destination.inFlight.clear());
    destinations.clear();
    scans.clear();
    scans.addAll(VersionScan.listAll(state));
    addBacklog(-backlogBytes);
  }

  private void advance() {
    RowBlockWriter scannedRows = new RowBlockWriter(0);
    // An import becomes one log entry, so its size matters on the receiver's link too.
    int blockBytes =
        scans.isEmpty() ? chunkBytes : links.getCopyBudget().limitMessageBytes(chunkBytes);
    while (!scans.isEmpty()
        && nodeBacklog.allowsScans()
        && scannedRows.size() < blockBytes
        && backlogBytes < windowChunkCount * blockBytes) {
      VersionScan scan = scans.getFirst();
      if (!scan.readPage(blockBytes, scan.getVersionId(), scannedRows)) {
        break;
      }
      if (scan.isFinished()) {
        scans.removeFirst();
      }
    }
    for (RowBlockReader rows = scannedRows.createReader(); rows.next(); ) {
      enqueueRow(rows.getTableId(), rows, blockBytes);
    }
    destinations.forEach(this::sendBlocks);
  }

  /** The last block keeps growing while an import is in flight. */
  private void sendBlocks(int shardId, Destination destination) {
    while (destination.inFlight.size() < MAX_IMPORTS_IN_FLIGHT
        && destination.blocks.size() > (destination.inFlight.isEmpty() ? 0 : 1)) {
      Import message =
          new Import(
              shardId,
              state.getShardId(),
              random.nextLong(),
              session.getImage().epoch(),
              destination.blocks.removeFirst().toByteArray());
      destination.inFlight.add(message);
      submitImport(destination, message);
    }
  }

  private int getVersionId(int tableId) {
    int baseId = TableIds.getBaseId(tableId);
    if (TableIds.isArchive(tableId)) {
      return baseId;
    }
    ShardTable source = Objects.requireNonNull(state.findTable(baseId));
    return TableIds.isStaged(tableId) ? source.getStagedVersionId() : source.getVersionId();
  }

  private void enqueueRow(int versionId, RowBlockReader row, int blockBytes) {
    int shardId = newShardIds.get(Keyspace.getSlotIndex(row.computeKeyHash(), newShardIds.size()));
    ArrayDeque<RowBlockWriter> blocks =
        destinations.computeIfAbsent(shardId, _ -> new Destination()).blocks;
    if (blocks.isEmpty() || blocks.getLast().size() >= blockBytes) {
      blocks.add(new RowBlockWriter());
    }
    blocks.getLast().append(versionId, row);
    addBacklog(RowBlockWriter.ENTRY_HEADER_SIZE + row.getKeyLength() + row.getRowLength());
  }

  private void addBacklog(long byteCount) {
    hasBacklogChanged = true;
    backlogBytes += byteCount;
    nodeBacklog.byteCount += byteCount;
  }

  private void submitImport(Destination destination, Import message) {

    links
        .getCopyBudget()
        .submit(
            () -> {
              if (!destination.inFlight.contains(message)) {
                return 0;
              }
              send(message);
              return message.rows().length;
            });
  }

  private void send(Import message) {
    Roster roster = session.getImage().rosters().get(message.shardId());
    if (roster != null) {
      links.send(roster.primary(), message);
    }
  }
}
