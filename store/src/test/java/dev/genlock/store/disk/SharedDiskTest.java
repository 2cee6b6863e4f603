package dev.genlock.store.disk;

import static dev.genlock.store.disk.DiskFixture.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.testing.TestLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses one storage from several threads, each of which is the loop of one shard. */
class SharedDiskTest {
  private static final int LOOP_COUNT = 3;
  private static final int ENTRIES_PER_START = 45;
  private static final int CHECKPOINT_INTERVAL = 10;

  @TempDir Path directory;

  @Test
  void loopsRecoverAndWriteTheirShardsAtTheSameTime() {
    for (int start = 0; start < 3; start++) {
      long savedIndex = (long) start * ENTRIES_PER_START;
      TestLoop nodeLoop = new TestLoop();
      List<DiskException> failures = new ArrayList<>();
      try (DiskStorage disk =
          DiskStorage.open(
              directory,
              nodeLoop,
              failures::add,
              DiskFixture.SEGMENT_WEIGHT,
              DiskFixture.MIN_LOG_WEIGHT)) {
        List<ShardLoop> loops =
            IntStream.range(0, LOOP_COUNT)
                .mapToObj(shardId -> new ShardLoop(disk, shardId))
                .toList();
        disk.setShardLoops(loops::get);
        List<CompletableFuture<Void>> runs =
            loops.stream()
                .map(
                    loop ->
                        CompletableFuture.runAsync(
                            () -> loop.recoverAndWrite(savedIndex), Thread.ofPlatform()::start))
                .toList();
        nodeLoop.runUntil(() -> runs.stream().allMatch(CompletableFuture::isDone));
        runs.forEach(CompletableFuture::join);
      }
      assertThat(failures).isEmpty();
    }
  }

  private static final class ShardLoop extends TestLoop implements ShardDisk.RecoveryVisitor {
    private final ShardDisk disk;
    private final int ownShardId;
    private long lastIndex;

    ShardLoop(ShardDisk disk, int ownShardId) {
      this.disk = disk;
      this.ownShardId = ownShardId;
    }

    void recoverAndWrite(long savedIndex) {
      disk.recover(this);
      assertThat(lastIndex).isEqualTo(savedIndex);
      while (lastIndex < savedIndex + ENTRIES_PER_START) {
        lastIndex++;
        awaitCallback(
            onDurable -> disk.append(ownShardId, lastIndex, encodeEntry(lastIndex), onDurable));
        if (lastIndex % CHECKPOINT_INTERVAL == 0) {
          awaitCallback(
              onDurable ->
                  disk.beginCheckpoint(ownShardId, lastIndex, encodeEntry(lastIndex))
                      .finish(0, onDurable));
        }
      }
    }

    @Override
    public boolean includesShard(int shardId) {
      return shardId == ownShardId;
    }

    @Override
    public void onCheckpoint(int shardId, long index, byte[] header) {
      assertThat(header).isEqualTo(encodeEntry(index));
      lastIndex = index;
    }

    @Override
    public void onChunk(int shardId, byte[] chunk) {
      throw new AssertionError("no checkpoint has a chunk");
    }

    @Override
    public void onEntry(int shardId, long index, byte[] entry) {
      assertThat(entry).isEqualTo(encodeEntry(++lastIndex));
    }

    private byte[] encodeEntry(long index) {
      return encodeText(ownShardId + "/" + index);
    }

    private void awaitCallback(Consumer<Runnable> operation) {
      AtomicReference<Thread> callbackThread = new AtomicReference<>();
      operation.accept(() -> callbackThread.set(Thread.currentThread()));
      runUntil(() -> callbackThread.get() != null);
      assertThat(callbackThread).hasValue(Thread.currentThread());
    }
  }
}
