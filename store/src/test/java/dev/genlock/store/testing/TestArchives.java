package dev.genlock.store.testing;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.file.MemoryRowFileIo;
import dev.genlock.store.table.TableMemory;
import java.util.concurrent.Executor;

/** Archives with small blocks that need no event loop: every drain and read ends at once. */
public final class TestArchives {
  private static final int BLOCK_BYTES = 512;

  private TestArchives() {}

  public static ArchiveStore createStore(TableMemory memory) {
    return createStore(memory, Runnable::run);
  }

  /** {@code executor} runs the drains and the completions of reads. */
  public static ArchiveStore createStore(TableMemory memory, Executor executor) {
    EventLoop loop =
        new TestLoop() {
          @Override
          public void execute(Runnable task) {
            executor.execute(task);
          }
        };
    return new ArchiveStore(loop, memory, new MemoryRowFileIo(loop), BLOCK_BYTES);
  }
}
