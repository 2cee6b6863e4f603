package dev.genlock.store.materialization;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.materialization.reshard.ExportBacklog;
import dev.genlock.store.materialization.reshard.ShardExporter;
import dev.genlock.store.replication.DelayTimes;
import dev.genlock.store.replication.PeerMessage.Import;
import dev.genlock.store.replication.PeerMessage.ImportAck;
import dev.genlock.store.replication.ShardLinks;
import dev.genlock.store.state.BatchLimits;
import java.util.List;
import java.util.Objects;

/**
 * This node's part in resharding. It runs an exporter for each old shard that it leads, writes what
 * other nodes export to the new shards that it leads, and tells the registry which shards are ready
 * for the next phase.
 *
 * <p>An old primary that reports while SEALED has delivered everything, and no later primary
 * accepts a write in that phase, because its image is at least as new. Old and new shards are ready
 * only after the same switches and erasures, because the registry decides none until the reshard
 * ends.
 */
public final class ReshardParticipant {
  private static final int REPORT_INTERVAL_TICKS = 5;

  private final Materializer materializer;
  private final NodeSession session;
  private final ShardLinks links;
  private final EventLoop loop;
  private final BatchLimits limits;
  private final ExportBacklog backlog = new ExportBacklog();
  private long tickCount;

  public ReshardParticipant(
      Materializer materializer,
      NodeSession session,
      ShardLinks links,
      EventLoop loop,
      BatchLimits limits) {
    this.materializer = materializer;
    this.session = session;
    this.links = links;
    this.loop = loop;
    this.limits = limits;
  }

  public void tick() {
    tickCount++;
    backlog.byteCount = 0;
    for (ShardWriter writer : materializer.getWriters()) {
      backlog.byteCount += writer.exporter == null ? 0 : writer.exporter.getBacklogBytes();
    }
    for (ShardWriter writer : materializer.getWriters()) {
      Keyspace keyspace = session.getImage().keyspaces().get(writer.getKeyspaceId());
      Reshard reshard = keyspace == null ? null : keyspace.reshard();
      if (keyspace == null || reshard == null || reshard.phase() == Reshard.Phase.SWITCHED) {
        writer.exporter = null;
        writer.imports.clearSavedIds();
        continue;
      }
      if (!writer.isEstablished()) {
        continue;
      }
      boolean sealed = reshard.phase() == Reshard.Phase.SEALED;
      boolean ready =
          reshard.idleShardIds().contains(writer.getShardId())
              ? writer.producer.hasAllViews()
              : export(writer, keyspace.shardIds().size(), reshard, sealed);
      if (ready
          && writer.producer.matchesImage()
          && (sealed || tickCount % REPORT_INTERVAL_TICKS == 0)) {
        NodeMessage report =
            new NodeMessage.ReshardReady(
                writer.getShardId(), reshard.phaseEpoch(), !writer.producer.hasExecutedImage());
        if (sealed && (isDelayed(keyspace.shardIds()) || isDelayed(reshard.idleShardIds()))) {
          // Reads of the old and the new shards must return the same rows from the switch on.
          DelayTimes.runAfterMaxDelay(loop, () -> session.send(report));
        } else {
          session.send(report);
        }
      }
    }
  }

  private boolean isDelayed(List<Integer> shardIds) {
    return Objects.requireNonNull(session.getImage().rosters().get(shardIds.getFirst()))
        .isDelayed();
  }

  /** The sender repeats an import that is not acknowledged. */
  public void handleImport(Roster.Reader sender, Import message) {
    if (session.getImage().epoch() >= message.epoch()) {
      importRows(sender, message);
    } else {
      // A sealed keyspace's writes would otherwise wait for the sender's retry.
      session.runAfterRenewal(message.epoch(), _ -> importRows(sender, message));
    }
  }

  private void importRows(Roster.Reader sender, Import message) {
    ShardWriter writer = materializer.findWriter(message.shardId());
    // With an older image, the writer would take an unknown source for a retired one.
    if (writer != null && session.getImage().epoch() >= message.epoch()) {
      materializer.importRows(
          writer,
          message.importId(),
          message.rows(),
          () ->
              links.send(sender.nodeId(), new ImportAck(message.oldShardId(), message.importId())));
    }
  }

  public void handleImportAck(ImportAck ack) {
    ShardWriter writer = materializer.findWriter(ack.shardId());
    if (writer != null && writer.exporter != null) {
      writer.exporter.handleAck(ack.importId());
    }
  }

  private boolean export(ShardWriter writer, int oldShardCount, Reshard reshard, boolean sealed) {
    if (writer.exporter == null || !writer.exporter.exportsTo(reshard.idleShardIds())) {
      // An uncommitted entry may still remove expired rows, and removals are not forwarded.
      if (!writer.producer.matchesImage()) {
        return false;
      }
      writer.exporter =
          new ShardExporter(
              writer.getState(),
              oldShardCount,
              reshard.idleShardIds(),
              session,
              links,
              loop.getRandom(),
              limits.chunkBytes(),
              backlog);
    }
    writer.exporter.tick();
    if (writer.exporter.takeProgress() && sealed) {
      session.send(new NodeMessage.SealProgress(reshard.phaseEpoch()));
    }
    return sealed
        ? writer.producer.hasNoWrites() && writer.exporter.isDrained()
        : writer.exporter.isNearlyDrained();
  }
}
