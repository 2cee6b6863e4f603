package dev.genlock.ingest.load;

import dev.genlock.client.WriteResult;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.SealLoadReply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The source generation that a load writes to. Thread-safe. */
public interface LoadTarget {
  SourceGeneration getSource();

  long getClusterTimeMicros();

  /** Throws unless {@code keyCount} rows of {@code byteCount} bytes in all fit in memory. */
  void checkCapacity(long keyCount, long byteCount, byte[] sampleRows);

  /** Returns the newest older generation that a write changes too, or null. */
  @Nullable SourceGeneration findFedSource();

  /**
   * Passes the served rows of {@code source} to {@code consumer} in blocks, while it returns true.
   */
  void scanRows(SourceGeneration source, Predicate<byte[]> consumer);

  /** Throws if {@code request}, which begins a load, would be refused. It changes nothing. */
  void previewRequest(AdminRequest<?> request);

  /** Completes when every row of the block is saved. */
  CompletableFuture<WriteResult> writeBlock(byte[] rowBlock);

  SealLoadReply sealLoad(AdminRequest.SealLoad request);

  StagedVersion beginReplace(AdminRequest.BeginReplace request);

  /** The data version of a replace load. Closing it unsealed abandons it. */
  interface StagedVersion extends AutoCloseable {
    CompletableFuture<WriteResult> writeBlock(byte[] rowBlock);

    /** Returns once every shard serves the version. */
    DataChangeReply seal();

    @Override
    void close();
  }
}
