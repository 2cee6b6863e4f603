package dev.genlock.client.bulk;

import dev.genlock.client.WriteResult;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes row blocks with a bounded number of bytes in flight, and counts the saved rows.
 * Thread-safe.
 */
public final class BlockUploader {
  private static final int MAX_BYTES_IN_FLIGHT = 32 << 20;

  private final IntConsumer onRowsSaved;
  private final Semaphore freeBytes = new Semaphore(MAX_BYTES_IN_FLIGHT, true);
  private final AtomicLong savedRowCount = new AtomicLong();
  private final AtomicLong supersededRowCount = new AtomicLong();
  private final AtomicLong tiedRowCount = new AtomicLong();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  public BlockUploader(IntConsumer onRowsSaved) {
    this.onRowsSaved = onRowsSaved;
  }

  /**
   * Waits for capacity, and starts a write for which the client buffers {@code byteCount} bytes.
   * Throws if an earlier write failed.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback records the outcome.
  public void uploadBlock(
      int byteCount, int rowCount, Supplier<CompletableFuture<WriteResult>> startWrite) {
    int size = Math.min(byteCount, MAX_BYTES_IN_FLIGHT);
    freeBytes.acquireUninterruptibly(size);
    try {
      checkFailure();
      startWrite
          .get()
          .whenComplete(
              (result, error) -> {
                if (error == null) {
                  savedRowCount.addAndGet(rowCount);
                  supersededRowCount.addAndGet(result.supersededRowCount());
                  tiedRowCount.addAndGet(result.tiedRowCount());
                  onRowsSaved.accept(rowCount);
                } else {
                  failure.compareAndSet(null, error);
                }
                freeBytes.release(size);
              });
    } catch (RuntimeException e) {
      freeBytes.release(size);
      throw e;
    }
  }

  /** Waits until every block is saved, and returns their row counts. */
  public WriteResult awaitSavedRows() {
    freeBytes.acquireUninterruptibly(MAX_BYTES_IN_FLIGHT);
    freeBytes.release(MAX_BYTES_IN_FLIGHT);
    checkFailure();
    return new WriteResult(savedRowCount.get(), supersededRowCount.get(), tiedRowCount.get());
  }

  private void checkFailure() {
    Throwable error = failure.get();
    if (error != null) {
      throw (error instanceof CompletionException ? error.getCause() : error)
              instanceof GenlockException known
          ? known
          : new GenlockException(ErrorCode.INTERNAL, "a write failed: " + error, error);
    }
  }
}
