package dev.genlock.store.materialization;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage.Import;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.RowTable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies the source rows of an old shard to the new shards of a reshard, whose primaries write them
 * like any other rows. It scans the tables once and forwards every write that commits meanwhile or
 * later. Row order makes the two streams commute. A new primary starts again.
 */
final class ShardExporter {
  private static final int RETRY_TICKS = 10;
  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  private final ShardState state;
  private final List<Integer> newShardIds;
  private final RegistrySession session;
  private final PeerLinks links;
  private final RandomGenerator random;
  private final int chunkBytes;
  private final Map<Integer, Destination> destinations = new TreeMap<>();
  private final ArrayDeque<Integer> unscannedSourceIds = new ArrayDeque<>();
  private final RowBlockWriter scannedRows = new RowBlockWriter();
  private long cursor;
  private long backlogBytes;

  private static final class Destination {
    final ArrayDeque<RowBlockWriter> blocks = new ArrayDeque<>();
    @Nullable Import outstanding;
    int silentTicks;
  }

  /** {@code state} must hold every entry of earlier primaries. */
  ShardExporter(
      ShardState state,
      List<Integer> newShardIds,
      RegistrySession session,
      PeerLinks links,
      RandomGenerator random,
      int chunkBytes) {
    this.state = state;
    this.newShardIds = newShardIds;
    this.session = session;
    this.links = links;
    this.random = random;
    this.chunkBytes = chunkBytes;
    restart();
  }

  /** Returns whether sealing the shard would leave only a little to deliver. */
  boolean isNearlyDrained() {
    return unscannedSourceIds.isEmpty() && backlogBytes <= 4L * chunkBytes;
  }

  /** Returns whether the new shards have saved every committed row. */
  boolean isDrained() {
    return unscannedSourceIds.isEmpty() && backlogBytes == 0;
  }

  void forward(byte[] committedRows) {
    if (backlogBytes > MAX_BACKLOG_BYTES) {
      restart();
    } else {
      enqueue(new RowBlockReader(committedRows));
    }
  }

  void handleAck(long importId) {
    for (Destination destination : destinations.values()) {
      Import outstanding = destination.outstanding;
      if (outstanding != null && outstanding.importId() == importId) {
        backlogBytes -= outstanding.rows().length;
        destination.outstanding = null;
      }
    }
    advance();
  }

  void tick() {
    for (Destination destination : destinations.values()) {
      if (destination.outstanding != null && ++destination.silentTicks % RETRY_TICKS == 0) {
        send(destination.outstanding);
      }
    }
    advance();
  }

  private void restart() {
    destinations.clear();
    unscannedSourceIds.clear();
    state.getSources().forEach(source -> unscannedSourceIds.add(source.getId()));
    cursor = 0;
    backlogBytes = 0;
  }

  private void advance() {
    scannedRows.clear();
    while (!unscannedSourceIds.isEmpty() && backlogBytes + scannedRows.size() < chunkBytes) {
      ShardTable table = state.findTable(unscannedSourceIds.getFirst());
      cursor =
          table == null
              ? RowTable.SCAN_END
              : table.getRows().scan(cursor, chunkBytes, table.getId(), scannedRows);
      if (cursor == RowTable.SCAN_END) {
        unscannedSourceIds.removeFirst();
        cursor = 0;
      }
    }
    enqueue(new RowBlockReader(scannedRows.getBuffer(), 0, scannedRows.size()));
    destinations.forEach(
        (shardId, destination) -> {
          if (destination.outstanding == null && !destination.blocks.isEmpty()) {
            Import message =
                new Import(
                    shardId,
                    state.getShardId(),
                    random.nextLong(),
                    session.getImage().epoch(),
                    destination.blocks.removeFirst().toByteArray());
            destination.outstanding = message;
            destination.silentTicks = 0;
            send(message);
          }
        });
  }

  private void enqueue(RowBlockReader rows) {
    byte[] bytes = rows.getBuffer();
    while (rows.next()) {
      long keyHash = KeyHash.compute(bytes, rows.getKeyOffset(), rows.getKeyLength());
      int shardId = newShardIds.get(Keyspace.getSlotIndex(keyHash, newShardIds.size()));
      ArrayDeque<RowBlockWriter> blocks =
          destinations.computeIfAbsent(shardId, _ -> new Destination()).blocks;
      if (blocks.isEmpty() || blocks.getLast().size() >= chunkBytes) {
        blocks.add(new RowBlockWriter());
      }
      blocks
          .getLast()
          .append(
              rows.getTableId(),
              bytes,
              rows.getKeyOffset(),
              rows.getKeyLength(),
              bytes,
              rows.getRowOffset(),
              rows.getRowLength());
      backlogBytes += RowBlockWriter.ENTRY_HEADER_SIZE + rows.getKeyLength() + rows.getRowLength();
    }
  }

  private void send(Import message) {
    Roster roster = session.getImage().rosters().get(message.shardId());
    if (roster != null) {
      links.send(roster.primary(), message);
    }
  }
}
