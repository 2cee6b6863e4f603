package dev.genlock.registry.ratis;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.genlock.protocol.process.LogBounds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * The durability that Ratis omits: it syncs directories and received snapshots, and keeps in {@link
 * LogBounds} the range of entries that are acknowledged but not known to be committed. Any failure
 * is fatal. Thread-safe.
 */
final class GroupStorage implements AutoCloseable {
  static final long BOUNDS_FORMAT_VERSION = 1;
  private static final Executor FILE_THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("genlock-registry-files-", 0).daemon().factory());

  private final GroupFiles files;
  private final VotersFile votersFile;
  private final Object termLock = new Object();
  private final LogBounds bounds;
  private final DirectorySync logDirectorySync;
  private final Consumer<Throwable> onFatalError;
  private final ScheduledExecutorService boundsThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("genlock-log-bounds").daemon().factory());
  private volatile long truncationCount;
  private volatile @Nullable Exception failure;

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
  private GroupStorage(GroupFiles files, LogBounds bounds, Consumer<Throwable> onFatalError) {
    this.files = files;
    this.bounds = bounds;
    votersFile = new VotersFile(files.getVotersFile());
    this.onFatalError = onFatalError;
    logDirectorySync = new DirectorySync(files.getLogDirectory());
    boundsThread.scheduleWithFixedDelay(
        () -> runOrFail(bounds::sync), 0, LogBounds.SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Runs {@link StorageRecovery}. Ratis must start only afterwards. */
  static GroupStorage open(GroupFiles files, Consumer<Throwable> onFatalError) throws IOException {
    try (FileChannel lockFile = FileChannel.open(files.getLockFile(), CREATE, WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new IOException("another process uses " + files.directory());
      }
      OptionalLong acknowledgedCount = OptionalLong.empty();
      long committedCount = 0;
      if (Files.exists(files.getBoundsFile())) {
        try (LogBounds saved = openBounds(files)) {
          acknowledgedCount = OptionalLong.of(saved.getSyncedPosition());
          committedCount = saved.getStartPosition();
        }
      }
      long entryCount = StorageRecovery.recoverStorage(files, acknowledgedCount);
      if (entryCount > 0 && Files.notExists(files.getTermFile())) {
        throw new DamagedDataException(files.getTermFile() + " is missing");
      }
      DirectorySync.writeFile(
          files.getBoundsFile(),
          LogBounds.encodeFile(
              BOUNDS_FORMAT_VERSION, Math.min(committedCount, entryCount), entryCount));
      return new GroupStorage(files, openBounds(files), onFatalError);
    }
  }

  static LogBounds openBounds(GroupFiles files) throws IOException {
    Path file = files.getBoundsFile();
    return LogBounds.open(
            file, BOUNDS_FORMAT_VERSION, e -> new UncheckedIOException("cannot write " + file, e))
        .orElseThrow(
            () -> new DamagedDataException(file + " is corrupt: no copy matches its checksum"));
  }

  GroupFiles getFiles() {
    return files;
  }

  /** Makes new segments and the renames of Ratis's metadata durable. */
  void syncLogDirectory() {
    runOrFail(logDirectorySync::syncIfChanged);
  }

  /** Makes the rename of an installed snapshot's directory durable. */
  void syncGroupDirectory() {
    runOrFail(() -> DirectorySync.force(files.directory()));
  }

  long getDirectorySyncCount() {
    return logDirectorySync.getSyncCount();
  }

  /**
   * Saves the term and vote. A failure is fatal, because Ratis would continue without the term, or
   * as a candidate that never starts another election.
   */
  void saveTerm(RaftStorageMetadataFile file, RaftStorageMetadata metadata) throws IOException {
    // In Ratis 3.2.2 a candidate's save can overlap, or follow, that of a later vote.
    synchronized (termLock) {
      long savedTerm = file.getMetadata().getTerm();
      boolean hasVote = !metadata.getVotedFor().toString().isEmpty();
      if (metadata.getTerm() > savedTerm || (metadata.getTerm() == savedTerm && hasVote)) {
        runOrFail(() -> persistTerm(file, metadata));
      }
    }
  }

  private void persistTerm(RaftStorageMetadataFile file, RaftStorageMetadata metadata)
      throws UnsavedMetadataException {
    try {
      file.persist(metadata);
    } catch (IOException e) {
      throw new UnsavedMetadataException(files.getTermFile(), e);
    }
  }

  /** See {@link VotersFile#addChecksum}. */
  void checkVotersSaved(long index) {
    synchronized (votersFile) {
      runOrFail(() -> votersFile.addChecksum(index));
    }
  }

  /** Makes a snapshot durable whose chunks have all arrived. */
  void syncReceivedSnapshot() {
    runOrFail(
        () -> {
          for (Path directory : DirectorySync.listDirectory(files.getReceivedSnapshotDirectory())) {
            for (Path file : DirectorySync.listDirectory(directory)) {
              DirectorySync.force(file);
            }
            DirectorySync.force(directory);
          }
        });
  }

  /** Records, before a follower's reply, that it has flushed {@code entry}, or returns false. */
  boolean recordAppended(RaftLog log, TermIndex entry) {
    while (true) {
      // Ratis holds the lock of its log during a truncation, so the log is read outside ours.
      long countBefore = truncationCount;
      if (!log.contains(entry) || log.getFlushIndex() < entry.getIndex()) {
        return false;
      }
      synchronized (this) {
        if (truncationCount == countBefore) {
          recordAcknowledged(entry.getIndex());
          return true;
        }
      }
    }
  }

  /** Records that the entries up to {@code index} and their files' names are durable. */
  synchronized void recordAcknowledged(long index) {
    if (index >= bounds.getSyncedPosition()) {
      runOrFail(() -> bounds.setSyncedPosition(index + 1));
    }
  }

  /** Records, for {@link CommittedLog}, that the entries up to {@code index} are committed. */
  synchronized void recordCommitted(long index) {
    if (index >= bounds.getStartPosition()) {
      runOrFail(() -> bounds.setStartPosition(index + 1));
    }
  }

  /** Records durably that the entries from {@code index} on are about to be removed. */
  synchronized void recordTruncation(long index) {
    truncationCount = truncationCount + 1;
    if (index < bounds.getSyncedPosition()) {
      runOrFail(() -> bounds.setSyncedPosition(index));
      runOrFail(bounds::sync);
    }
  }

  @Override
  public void close() {
    boundsThread.close();
    try (bounds) {
      bounds.sync();
    } catch (UncheckedIOException e) {
      onFatalError.accept(e);
    }
  }

  /**
   * Runs {@code action} on another thread, because Ratis interrupts its own when an election or a
   * term ends, and an interrupt closes a file channel.
   */
  private void runOrFail(CheckedRunnable<IOException> action) {
    if (!CompletableFuture.supplyAsync(() -> tryRun(action), FILE_THREADS).join()) {
      throw new IllegalStateException("cannot write to " + files.directory(), failure);
    }
  }

  /**
   * Runs {@code action} and returns true if it succeeds. After the first failure no action runs,
   * because a repeated fsync can report success without writing the data.
   */
  private boolean tryRun(CheckedRunnable<IOException> action) {
    try {
      if (failure == null) {
        action.run();
        return true;
      }
    } catch (IOException | UncheckedIOException e) {
      failure = e;
      onFatalError.accept(e);
    }
    return false;
  }
}
