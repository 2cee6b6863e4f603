package dev.genlock.store.testing;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.archive.MemoryArchiveFiles;
import dev.genlock.store.table.TableMemory;

/** Archives with small blocks that need no event loop: every drain and read ends at once. */
public final class TestArchives {
  private static final int BLOCK_BYTES = 512;

  private TestArchives() {}

  public static ArchiveStore createStore(TableMemory memory) {
    EventLoop loop =
        new TestLoop() {
          @Override
          public void execute(Runnable task) {
            task.run();
          }
        };
    return new ArchiveStore(loop, memory, new MemoryArchiveFiles(loop), BLOCK_BYTES);
  }
}
