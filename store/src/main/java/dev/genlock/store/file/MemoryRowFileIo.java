package dev.genlock.store.file;

import dev.genlock.protocol.transport.EventLoop;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Row files on the heap, for a node that never restarts, such as that of the warm-up. */
public final class MemoryRowFileIo implements RowFileIo {
  private final EventLoop loop;
  private final Map<Block, byte[]> blocks = new HashMap<>();

  public MemoryRowFileIo(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void appendBlock(Block block, byte[] bytes, int offset) {
    blocks.put(block, Arrays.copyOfRange(bytes, offset, offset + block.length()));
  }

  @Override
  public void readBlock(Block block, Consumer<byte @Nullable []> onRead) {
    readBlocks(List.of(block), rows -> loop.execute(() -> onRead.accept(rows)));
  }

  @Override
  public void readBlocks(List<Block> addresses, Consumer<byte[]> consumer) {
    addresses.forEach(block -> consumer.accept(Objects.requireNonNull(blocks.get(block)).clone()));
  }

  @Override
  public void commitFiles(List<Long> fileIds, Runnable onDurable) {
    loop.execute(onDurable);
  }

  @Override
  public void syncFile(long fileId, Runnable onDurable) {
    loop.execute(onDurable);
  }

  @Override
  public void deleteFile(long fileId) {
    blocks.keySet().removeIf(block -> block.fileId() == fileId);
  }

  @Override
  public void deleteOtherBlocks(Collection<Block> lastBlocks) {}

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void awaitWrites() {}
}
