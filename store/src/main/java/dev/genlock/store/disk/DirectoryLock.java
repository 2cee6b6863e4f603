package dev.genlock.store.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The exclusive right to use a directory. The operating system ends it with the process. */
final class DirectoryLock implements AutoCloseable {
  // Closing any descriptor of a file ends the process's POSIX lock on it, so a second attempt from
  // this process must be refused before it opens the file.
  private static final Set<Path> HELD_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  static DirectoryLock acquire(Path directory) {
    try {
      Path file = directory.toRealPath().resolve("lock");
      if (!HELD_FILES.add(file)) {
        throw DiskException.forRefusal(file, "this process already uses the directory");
      }
      FileChannel channel = null;
      try {
        channel = FileChannel.open(file, CREATE, WRITE);
        if (channel.tryLock() == null) {
          throw DiskException.forRefusal(file, "another process uses the directory");
        }
        return new DirectoryLock(file, channel);
      } catch (IOException | DiskException e) {
        if (channel != null) {
          channel.close();
        }
        HELD_FILES.remove(file);
        throw e;
      }
    } catch (IOException e) {
      throw DiskException.forScratchFile(directory, e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw DiskException.forScratchFile(file, e);
    } finally {
      HELD_FILES.remove(file);
    }
  }
}
