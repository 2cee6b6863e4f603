package dev.genlock.store.replication;

import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The log of one replica. Uncommitted entries are kept in memory; committing one applies it to the
 * state and leaves it only on disk. A cache has no disk, so an entry counts as stored at once.
 */
final class ShardLog {
  final ShardCheckpoints checkpoints;

  private final EntryStore entries;
  private final ShardState state;
  private final ReplicaContext context;
  private final Runnable onStored;
  private final List<LogEntry> uncommitted = new ArrayList<>();
  private PendingKeys pendingKeys = PendingKeys.NONE;
  private Consumer<LogEntry> commitListener = _ -> {};
  private ReplicaKind kind;
  private long commitIndex;
  private long commitTerm;
  private long clearedCommitIndex;
  private long storedIndex;
  private long checkpointIndex;
  private boolean needsFirstCheckpoint;
  private long truncationCount;
  private long lastAppendNanos;

  /** Grows when the disk content is deleted, which invalidates earlier disk callbacks. */
  private long diskVersion;

  ShardLog(ShardState state, ReplicaContext context, ReplicaKind kind, Runnable onStored) {
    this.state = state;
    this.context = context;
    this.kind = kind;
    this.onStored = onStored;
    entries = new EntryStore(state, context);
    checkpoints = new ShardCheckpoints(state, entries, context);
  }

  /** {@code listener} receives each committed entry before it is applied. */
  void addCommitListener(Consumer<LogEntry> listener) {
    commitListener = commitListener.andThen(listener);
  }

  ReplicaKind getKind() {
    return kind;
  }

  boolean hasDisk() {
    return kind == ReplicaKind.VOTER;
  }

  long getDiskVersion() {
    return diskVersion;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getCommitTerm() {
    return commitTerm;
  }

  /** Returns whether {@link #clear} removed committed entries that have not been restored yet. */
  boolean hasLostCommits() {
    return commitIndex < clearedCommitIndex;
  }

  long getLastIndex() {
    return commitIndex + uncommitted.size();
  }

  long getLastTerm() {
    return getTerm(getLastIndex());
  }

  /** After a restart, the last entry counts as uncommitted although it may have been applied. */
  boolean hasUncommittedSwitch(int sourceId) {
    return uncommitted.stream()
        .flatMap(entry -> IntStream.range(0, entry.getCommandCount()).mapToObj(entry::getCommand))
        .anyMatch(
            command ->
                command.kind() == TableCommand.Kind.SWITCH_VERSION
                    && command.tableId() == sourceId);
  }

  /** Returns the newest cluster time of any entry, committed or not. */
  long getTimeMicros() {
    return uncommitted.stream()
        .mapToLong(LogEntry::getTimeMicros)
        .reduce(state.getTimeMicros(), Math::max);
  }

  /** Returns for how long the last entry has waited for the disk, or 0 if it is stored. */
  long getUnsyncedNanos() {
    return getStoredIndex() < getLastIndex() ? context.loop.getNanoTime() - lastAppendNanos : 0;
  }

  /** Returns the highest index that this replica may acknowledge. */
  long getStoredIndex() {
    return hasDisk() ? storedIndex : getLastIndex();
  }

  /** {@code index} must lie between the commit index and the last index. */
  long getTerm(long index) {
    return index == commitIndex ? commitTerm : getEntry(index).getTerm();
  }

  /** Returns the entries after {@code index}, which must not be below the commit index. */
  List<LogEntry> getEntriesAfter(long index) {
    return List.copyOf(uncommitted.subList((int) (index - commitIndex), uncommitted.size()));
  }

  /** Committed entries are the same on all replicas, so they match without a comparison. */
  boolean contains(long index, long term) {
    return index <= commitIndex || (index <= getLastIndex() && getTerm(index) == term);
  }

  /** Adds an entry whose predecessor matches, and removes conflicting entries from its index on. */
  void append(LogEntry entry) {
    long index = entry.getIndex();
    if (contains(index, entry.getTerm())) {
      return;
    }
    if (index <= getLastIndex()) {
      uncommitted.subList((int) (index - commitIndex - 1), uncommitted.size()).clear();
      storedIndex = Math.min(storedIndex, index - 1);
      context.metrics.truncations.increment();
      truncationCount++;
    }
    uncommitted.add(entry);
    storeEntry(entry);
  }

  private void storeEntry(LogEntry entry) {
    if (hasDisk()) {
      long index = entry.getIndex();
      long version = diskVersion;
      long truncationsBefore = truncationCount;
      long startNanos = context.loop.getNanoTime();
      lastAppendNanos = startNanos;
      entries.append(
          entry,
          () -> {
            context.minSyncNanos =
                Math.min(context.minSyncNanos, context.loop.getNanoTime() - startNanos);
            // After a truncation, the callback of the replacing entry covers all earlier ones.
            if (version == diskVersion && truncationsBefore == truncationCount) {
              storedIndex = index;
              onStored.run();
            }
          });
    }
  }

  /** Applies the entries up to {@code index}, which must match the primary's log. */
  void commit(long index) {
    if (commitIndex < index) {
      // The rows of hidden keys have been read until now, so overwriting needs a new grace period.
      state.setPendingKeys(state.getPendingKeys().withoutHiding());
      pendingKeys = PendingKeys.NONE;
    }
    while (commitIndex < index) {
      LogEntry entry = uncommitted.removeFirst();
      checkpoints.recordEntry(entry.getBytes().length);
      commitListener.accept(entry);
      long rowCount = state.getWrittenRowCount();
      state.apply(entry, entries.getBlocks(entry.getIndex()));
      context.metrics.appliedRows.increment((double) (state.getWrittenRowCount() - rowCount));
      commitIndex++;
      commitTerm = entry.getTerm();
    }
  }

  boolean hasCommitsSinceCheckpoint() {
    return commitIndex > checkpointIndex;
  }

  /** Requires that the disk's checkpoint holds every committed entry. */
  void moveUncommittedEntries() {
    if (!uncommitted.isEmpty() && storedIndex == getLastIndex()) {
      entries.moveEntries(uncommitted);
    }
  }

  /**
   * Reads consecutive stored entries from {@code firstIndex} up to at most {@code lastIndex}: at
   * least one, and more while they fit in about {@code maxBytes}. The list is empty if the disk no
   * longer has them.
   */
  void readEntries(long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    entries.readEntries(firstIndex, lastIndex, maxBytes, onRead);
  }

  /** Returns whether a start would meet a damaged file that a new checkpoint would not need. */
  boolean hasReplaceableDamage() {
    return context.archives.getFiles().hasDamagedFile()
        && (checkpoints.hasReplaceableDamage() || entries.hasDamagedFile(commitIndex));
  }

  void markCheckpoint() {
    checkpointIndex = commitIndex;
  }

  PendingKeys collectPendingKeys() {
    if (!pendingKeys.getEntries().equals(uncommitted)) {
      pendingKeys = PendingKeys.collect(uncommitted);
    }
    return pendingKeys;
  }

  /** Adds an entry read from this node's disk at start. */
  void recover(byte[] record) {
    LogEntry entry = entries.recoverEntry(record);
    if (entry.getIndex() != getLastIndex() + 1) {
      throw new IllegalStateException(
          "shard %d: the disk returned entry %d after entry %d"
              .formatted(state.getShardId(), entry.getIndex(), getLastIndex()));
    }
    uncommitted.add(entry);
    storedIndex = entry.getIndex();
    commit(entry.getCommitIndex());
  }

  /**
   * Replaces the recovered, uncommitted entries that fit in no frame. No other replica can hold
   * them, so none has another entry under their term and index.
   */
  void shrinkOversizedEntries() {
    if (uncommitted.stream().anyMatch(LogEntry::isOversized)) {
      List<LogEntry> shrunkEntries =
          uncommitted.stream()
              .map(entry -> entry.isOversized() ? entry.removeViewRows() : entry)
              .toList();
      uncommitted.clear();
      storedIndex = commitIndex;
      shrunkEntries.forEach(this::append);
    }
  }

  /** Continues an empty log from a checkpoint or snapshot that is on disk. */
  void startAfter(CheckpointHeader header) {
    commitIndex = header.index();
    commitTerm = header.term();
    storedIndex = header.index();
    checkpointIndex = header.index();
  }

  /** Empties the log, the state and the disk. */
  void clear() {
    deleteFromDisk();
    uncommitted.clear();
    clearedCommitIndex = Math.max(clearedCommitIndex, commitIndex);
    commitIndex = 0;
    commitTerm = 0;
    storedIndex = 0;
    checkpointIndex = 0;
    state.clear();
  }

  /** Turns a cache's log into a voter's. Nothing may be appended before its first checkpoint. */
  void addDisk() {
    kind = ReplicaKind.VOTER;
    state.keepArchives();
    needsFirstCheckpoint = true;
    storedIndex = 0;
    checkpointIndex = 0;
    handleCheckpoint();
  }

  boolean needsFirstCheckpoint() {
    return needsFirstCheckpoint;
  }

  /** The checkpoint that {@link #markCheckpoint} began is durable. */
  void handleCheckpoint() {
    if (needsFirstCheckpoint && !hasCommitsSinceCheckpoint()) {
      needsFirstCheckpoint = false;
      storedIndex = commitIndex;
      uncommitted.forEach(this::storeEntry);
    }
  }

  /** Turns a voter's log into a cache's. */
  void dropDisk() {
    deleteFromDisk();
    kind = ReplicaKind.CACHE;
    state.dropArchives();
  }

  /** Moves a voter's log from the disk to a quarantine. The replica must be closed next. */
  void quarantine(Runnable onDeleted) {
    checkpoints.quarantineShard(getLastTerm(), getLastIndex(), onDeleted);
    kind = ReplicaKind.CACHE;
  }

  private void deleteFromDisk() {
    diskVersion++;
    needsFirstCheckpoint = false;
    if (hasDisk()) {
      checkpoints.deleteShard();
    }
  }

  private LogEntry getEntry(long index) {
    return uncommitted.get((int) (index - commitIndex - 1));
  }
}
