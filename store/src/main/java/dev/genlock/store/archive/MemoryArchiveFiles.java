package dev.genlock.store.archive;

import dev.genlock.protocol.transport.EventLoop;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Archive files on the heap, for a node whose host has no file system, as in a simulation. */
public final class MemoryArchiveFiles implements ArchiveFiles {
  private final EventLoop loop;
  private final Map<Block, byte[]> blocks = new LinkedHashMap<>();

  public MemoryArchiveFiles(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the contents of all files. */
  public Collection<byte[]> getBlocks() {
    return Collections.unmodifiableCollection(blocks.values());
  }

  @Override
  public void writeBlock(Block block, byte[] rows) {
    blocks.put(block, rows);
  }

  @Override
  public void readBlock(Block block, Consumer<byte[]> onRead) {
    byte[] rows = Objects.requireNonNull(blocks.get(block)).clone();
    loop.execute(() -> onRead.accept(rows));
  }

  @Override
  public void deleteFile(long fileId) {
    blocks.keySet().removeIf(block -> block.fileId() == fileId);
  }

  @Override
  public void sync(Runnable onDurable) {
    loop.execute(onDurable);
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void awaitWrites() {}
}
