package dev.genlock.store.replication;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a primary's committed entries to the history node. A checkpoint may remove them from the
 * disk at any time, so the entries that the node has not read yet stay in memory, within a budget.
 * No commit or checkpoint waits for it: a node that falls further behind must scan the tables.
 */
public final class ChangeReader {
  /** For all shards of a loop. */
  private static final long MAX_RETAINED_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final long IDLE_TIMEOUT_NANOS = 30_000_000_000L;

  private final ShardReplica replica;
  private final ReplicaContext context;

  /** The newest committed entries, without a hole. */
  private final ArrayDeque<LogEntry> retained = new ArrayDeque<>();

  private boolean isRetaining;
  private long lastReadNanos;
  private long diskVersion;

  ChangeReader(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
  }

  /** The replica must lead its shard. {@code reply} runs once, unless the disk fails. */
  public void readChanges(ClientRequest.ReadChanges request, Consumer<ClientReply.Changes> reply) {
    Roster roster = replica.getRoster();
    Keyspace keyspace = context.session.getImage().keyspaces().get(roster.keyspaceId());
    if (keyspace == null || !keyspace.shardIds().contains(roster.shardId())) {
      throw new GenlockException(
          ErrorCode.NOT_PRIMARY, "shard " + roster.shardId() + " serves no keys");
    }
    ShardLog log = replica.getLog();
    if (diskVersion != log.getDiskVersion()) {
      diskVersion = log.getDiskVersion();
      close();
    }
    isRetaining = true;
    lastReadNanos = context.loop.getNanoTime();
    long afterIndex = request.afterIndex();
    if (afterIndex < 0
        || afterIndex > log.getCommitIndex()
        || request.forcedRecoveryEpoch() != roster.forcedRecoveryEpoch()) {
      reply.accept(describeEnd(false, List.of(), true));
      return;
    }
    releaseEntries(afterIndex);
    long firstRetainedIndex = log.getCommitIndex() - retained.size() + 1;
    if (afterIndex + 1 == firstRetainedIndex) {
      reply.accept(convertEntries(request, retained));
      return;
    }
    ClientReply.Changes restart = describeEnd(false, List.of(), true);
    long version = diskVersion;
    log.readEntries(
        afterIndex + 1,
        firstRetainedIndex - 1,
        context.limits.catchUpBytes(),
        entries -> {
          if (entries.isEmpty() || version != log.getDiskVersion()) {
            reply.accept(restart);
          } else {
            long lastIndex = entries.getLast().getIndex();
            readSuccessor(
                lastIndex,
                next ->
                    reply.accept(
                        (next == null && lastIndex < log.getCommitIndex())
                                || version != log.getDiskVersion()
                            ? restart
                            : convertPage(request, entries, next)));
          }
        });
  }

  /** Yields the entry after a committed one, or null if the log has none or has lost it. */
  private void readSuccessor(long index, Consumer<@Nullable LogEntry> onRead) {
    ShardLog log = replica.getLog();
    if (index >= log.getCommitIndex()) {
      onRead.accept(findPendingEntry());
    } else if (index >= log.getCommitIndex() - retained.size()) {
      onRead.accept(
          retained.stream().filter(entry -> entry.getIndex() > index).findFirst().orElseThrow());
    } else {
      log.readEntries(
          index + 1, index + 1, 1, next -> onRead.accept(next.isEmpty() ? null : next.getFirst()));
    }
  }

  /** Returns the first uncommitted entry, or null. */
  private @Nullable LogEntry findPendingEntry() {
    ShardLog log = replica.getLog();
    List<LogEntry> pending = log.getEntriesAfter(log.getCommitIndex());
    return pending.isEmpty() ? null : pending.getFirst();
  }

  /** Returns the stall of the entry before {@code next}, or of the log's last if that is null. */
  private int getStallMillis(@Nullable LogEntry next) {
    if (next != null) {
      return next.getPreviousStallMillis();
    }
    Primary primary = replica.getPrimary();
    return primary == null ? 0 : primary.commitTracker.getStallMillis();
  }

  /**
   * Returns {@link ClientReply.Commit#latestMicros} of the first of {@code entries}, which are
   * consecutive. An entry that has a time was created after its predecessors had committed.
   */
  private long computeLatestMicros(List<LogEntry> entries) {
    long index = entries.getFirst().getIndex();
    if (entries.size() == 1 || entries.get(1).getCommitIndex() >= index) {
      return 0;
    }
    Primary primary = replica.getPrimary();
    long boundMicros =
        primary == null
            ? context.session.getClusterTimeMicros()
            : primary.commitTracker.getCommitBoundMicros(index);
    long nextMicros =
        entries.stream()
            .skip(1)
            .mapToLong(LogEntry::getTimeMicros)
            .filter(timeMicros -> timeMicros > 0)
            .findFirst()
            .orElse(boundMicros);
    return Math.min(boundMicros, nextMicros) + getDelayMicros();
  }

  void recordEntry(LogEntry entry) {
    if (isRetaining) {
      retained.add(entry);
      context.retainedChangeBytes += entry.getBytes().length;
      while (context.retainedChangeBytes > MAX_RETAINED_BYTES && !retained.isEmpty()) {
        releaseEntries(retained.getFirst().getIndex());
      }
    }
  }

  void tick() {
    if (isRetaining && context.loop.getNanoTime() - lastReadNanos > IDLE_TIMEOUT_NANOS) {
      close();
    }
  }

  void close() {
    isRetaining = false;
    releaseEntries(Long.MAX_VALUE);
  }

  private void releaseEntries(long lastIndex) {
    while (!retained.isEmpty() && retained.getFirst().getIndex() <= lastIndex) {
      context.retainedChangeBytes -= retained.removeFirst().getBytes().length;
    }
  }

  private ClientReply.Changes convertEntries(
      ClientRequest.ReadChanges request, Collection<LogEntry> entries) {
    List<LogEntry> page = new ArrayList<>();
    long byteCount = 0;
    for (LogEntry entry : entries) {
      if (byteCount >= context.limits.catchUpBytes()) {
        return convertPage(request, page, entry);
      }
      page.add(entry);
      byteCount += entry.getBytes().length;
    }
    return describeEnd(true, listCommits(page, findPendingEntry()), request.needsVersionIds());
  }

  /** Converts entries, at least one, that others may follow. */
  private ClientReply.Changes convertPage(
      ClientRequest.ReadChanges request, List<LogEntry> entries, @Nullable LogEntry successor) {
    return new ClientReply.Changes(
        context.session.getImage().epoch(),
        entries.getLast().getIndex(),
        request.forcedRecoveryEpoch(),
        true,
        false,
        entries.getLast().getTimeMicros() + getDelayMicros(),
        listCommits(entries, successor),
        Map.of());
  }

  private ClientReply.Changes describeEnd(
      boolean isContinuous, List<ClientReply.Commit> commits, boolean needsVersionIds) {
    ShardLog log = replica.getLog();
    long nowMicros = context.session.getClusterTimeMicros();
    long timeMicros = nowMicros + getDelayMicros();
    for (LogEntry entry : log.getEntriesAfter(log.getCommitIndex())) {
      // An entry that only establishes a term has no time.
      if (entry.getTimeMicros() > 0) {
        timeMicros = Math.min(timeMicros, entry.getTimeMicros() + getDelayMicros() - 1);
      }
    }
    if (replica.isCurrentPrimary()) {
      // No read has returned a pending entry yet, however long ago it was created.
      timeMicros = Math.max(timeMicros, nowMicros);
    }
    Map<Integer, Integer> versionIds = new TreeMap<>();
    if (needsVersionIds) {
      replica
          .getState()
          .getSources()
          .forEach(table -> versionIds.put(table.getId(), table.getVersionId()));
    }
    return new ClientReply.Changes(
        context.session.getImage().epoch(),
        log.getCommitIndex(),
        replica.getRoster().forcedRecoveryEpoch(),
        isContinuous,
        true,
        timeMicros,
        commits,
        versionIds);
  }

  /** {@code successor} follows {@code page} in the log, or is null if no entry does. */
  private List<ClientReply.Commit> listCommits(List<LogEntry> page, @Nullable LogEntry successor) {
    List<LogEntry> entries = Stream.concat(page.stream(), Stream.ofNullable(successor)).toList();
    List<ClientReply.Commit> commits = new ArrayList<>();
    RowBlockWriter rows = new RowBlockWriter();
    RowBlockWriter removedKeys = new RowBlockWriter();
    for (int index = 0; index < page.size(); index++) {
      LogEntry entry = entries.get(index);
      int stallMillis = getStallMillis(index + 1 < entries.size() ? entries.get(index + 1) : null);
      rows.clear();
      removedKeys.clear();
      for (RowBlockReader row = entry.readSourceRows(); row.next(); ) {
        if (!TableIds.isServed(row.getTableId())) {
          continue;
        }
        if (row.getRowLength() > 0) {
          DerivedColumns.appendSourceRow(row, rows);
        } else if (!mayBeEventSource(row.getTableId())) {
          removedKeys.append(row.getTableId(), row);
        }
      }
      List<Integer> switchedIds =
          IntStream.range(0, entry.getCommandCount())
              .mapToObj(entry::getCommand)
              .filter(command -> command.kind() == TableCommand.Kind.SWITCH_VERSION)
              .map(TableCommand::tableId)
              .toList();
      if (rows.size() > 0 || removedKeys.size() > 0 || !switchedIds.isEmpty()) {
        commits.add(
            new ClientReply.Commit(
                entry.getTimeMicros() + Math.max(getDelayMicros(), 1000L * stallMillis),
                computeLatestMicros(entries.subList(index, entries.size())),
                rows.toByteArray(),
                removedKeys.toByteArray(),
                switchedIds));
      }
    }
    return commits;
  }

  /** The history node may still know a source that this node has seen retired. */
  private boolean mayBeEventSource(int sourceId) {
    SourceGeneration source = context.session.getImage().sources().get(sourceId);
    return source == null || source.definition().isEventSource();
  }

  /** Returns the least time from an entry's creation until a read can return its rows. */
  private long getDelayMicros() {
    return replica.getRoster().isDelayed() ? DelayTimes.DELAY_NANOS / 1000 : 0;
  }
}
