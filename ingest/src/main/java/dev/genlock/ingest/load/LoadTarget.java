package dev.genlock.ingest.load;

import dev.genlock.client.WriteResult;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.SealLoadReply;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The source generation that a load writes to. Thread-safe. */
public interface LoadTarget {
  SourceGeneration getSource();

  long getClusterTimeMicros();

  /** Throws unless {@code keyCount} rows of {@code byteCount} bytes in all fit in memory. */
  void checkCapacity(long keyCount, long byteCount, byte[] sampleRows);

  /** Returns the numbers of the older generations that a write may change too, newest first. */
  List<Integer> listOlderGenerations();

  /** Returns the older generation {@code number} if a write changes it too, or else null. */
  @Nullable SourceGeneration findFedSource(int number);

  /**
   * Passes the served rows of {@code source} to {@code consumer} in blocks, while it returns true.
   */
  void scanRows(SourceGeneration source, Predicate<byte[]> consumer);

  /** Throws if {@code request}, which begins a load, would be refused. It changes nothing. */
  void previewRequest(AdminRequest<?> request);

  /**
   * Completes when every row of the block is saved.
   *
   * @param omittedCopies as for {@link EventFanOut#splitRows(byte[], BitSet)}
   */
  CompletableFuture<WriteResult> writeBlock(byte[] rowBlock, BitSet omittedCopies);

  SealLoadReply sealLoad(AdminRequest.SealLoad request);

  StagedVersion beginReplace(AdminRequest.BeginReplace request);

  /** The data version of a replace load. Closing it unsealed abandons it. */
  interface StagedVersion extends AutoCloseable {
    CompletableFuture<WriteResult> writeBlock(byte[] rowBlock, BitSet omittedCopies);

    /** Returns once every shard serves the version. */
    DataChangeReply seal();

    @Override
    void close();
  }
}
