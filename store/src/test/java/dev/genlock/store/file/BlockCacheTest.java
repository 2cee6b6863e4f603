package dev.genlock.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.file.RowFileIo.Block;
import dev.genlock.store.testing.TestLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
  private static final int BLOCK_BYTES = 1 << 20;

  private final TestLoop loop =
      new TestLoop() {
        @Override
        public void execute(Runnable task) {
          task.run();
        }
      };
  private final MemoryRowFileIo files = new MemoryRowFileIo(loop);
  private final BlockCache cache = new BlockCache(loop, 24 << 20, files::readBlock);

  /** The only block of each archive. */
  private final List<Block> blocks = new ArrayList<>();

  @BeforeEach
  void writeArchives() {
    byte[] rows = new byte[BLOCK_BYTES];
    for (int fileId = 1; fileId <= 60; fileId++) {
      blocks.add(new Block(fileId, 0, 0, BLOCK_BYTES));
      files.appendBlock(blocks.getLast(), rows, 0);
    }
  }

  @Test
  void concurrentScansOfManyArchivesFinishWithin24Mebibytes() {
    while (!blocks.isEmpty()) {
      List<Block> loadedBlocks = blocks.stream().filter(this::isLoaded).toList();
      assertThat(loadedBlocks).hasSizeBetween(1, 24);
      loadedBlocks.forEach(cache::removeBlock);
      blocks.removeAll(loadedBlocks);
    }
  }

  @Test
  void freedSpaceGoesToTheScanThatHasWaitedLongest() {
    blocks.subList(0, 30).forEach(this::isLoaded);

    cache.removeBlock(blocks.getFirst());

    assertThat(isLoaded(blocks.getLast())).isFalse();
    assertThat(isLoaded(blocks.get(24))).isTrue();
  }

  private boolean isLoaded(Block block) {
    return cache.findRows(List.of(block), 0) != null;
  }
}
