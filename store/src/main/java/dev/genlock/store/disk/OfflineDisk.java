package dev.genlock.store.disk;

import dev.genlock.core.image.ClusterLayout;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.process.LogBounds;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the directory of a stopped store node, and changes it only as a start would. */
public final class OfflineDisk implements AutoCloseable {
  private final DirectoryLock lock;
  private final DataDirectory directory;

  private OfflineDisk(DirectoryLock lock, DataDirectory directory) {
    this.lock = lock;
    this.directory = directory;
  }

  /**
   * Locks {@code path}.
   *
   * @throws DiskException if it holds no data, is in use or has a damaged identity
   */
  public static OfflineDisk open(Path path) {
    if (!Files.isDirectory(path.resolve(DataDirectory.NAME))) {
      throw DiskException.forRefusal(path, "it is not the directory of a store node");
    }
    DirectoryLock lock = DirectoryLock.acquire(path);
    try {
      return new OfflineDisk(lock, DataDirectory.open(path));
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  public Path getPath() {
    return directory.getPath().resolveSibling(".");
  }

  /** Returns whether this is a copy of {@link ShardDisk#quarantineShard}. */
  public boolean isQuarantinedReplica() {
    return QuarantinedReplica.isCopy(getPath());
  }

  public String getDiskId() {
    return directory.getDiskId();
  }

  public @Nullable String getClusterId() {
    return directory.getClusterId();
  }

  /** Returns null if the node has no intact one. */
  public @Nullable ClusterLayout readLayout() {
    return LayoutFile.readLayout(directory);
  }

  public RegistryPosition readRegistryPosition() {
    return LayoutFile.readPosition(directory);
  }

  /** As {@link ShardDisk#recover}, but any number of times. */
  public void replayShards(ShardDisk.RecoveryVisitor visitor) {
    try (LogBounds bounds = directory.openBounds()) {
      new StateReplayer(directory, LogScanner.scanLog(directory, bounds), visitor).replayState();
    }
  }

  @Override
  public void close() {
    lock.close();
  }
}
