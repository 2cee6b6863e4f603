package dev.genlock.ingest.load;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.SealLoadReply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The source generation that a load writes to. Thread-safe. */
public interface LoadTarget {
  SourceGeneration getSource();

  long getClusterTimeMicros();

  /** Throws unless {@code keyCount} rows of {@code byteCount} bytes in all fit in memory. */
  void checkCapacity(long keyCount, long byteCount);

  /** Completes when every row of the block is saved. */
  CompletableFuture<Void> writeBlock(byte[] rowBlock);

  /** Gives every stored row to {@code consumer} at least once, one row block at a time. */
  void scanRows(Consumer<byte[]> consumer);

  SealLoadReply sealLoad(AdminRequest.SealLoad request);
}
