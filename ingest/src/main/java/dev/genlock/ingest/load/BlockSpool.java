package dev.genlock.ingest.load;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.ingest.file.DuckDatabase;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.apache.commons.io.IOUtils;

/**
 * Holds the row blocks of a load between their validation and their write, in a temporary file
 * without a name, which disappears with the process. Thread-safe.
 */
final class BlockSpool implements AutoCloseable {
  /** Receives a block that it owns, and the position of its first row in the input files. */
  @FunctionalInterface
  interface BlockConsumer {
    void acceptBlock(byte[] block, int rowCount, long firstPosition);
  }

  private record Extent(long offset, int length, int checksum, int rowCount, long firstPosition) {}

  /** Writes to one file are serialized by the kernel, so each thread takes a file of its own. */
  private record Segment(FileChannel channel, List<Extent> extents) {}

  private final List<Segment> segments = new CopyOnWriteArrayList<>();
  private final Queue<Segment> idleSegments = new ConcurrentLinkedQueue<>();

  void addBlock(RowBlockWriter block, long firstPosition) {
    try {
      Segment segment = idleSegments.poll();
      if (segment == null) {
        segment =
            new Segment(
                FileChannel.open(
                    Files.createTempFile("genlock-", ".rows"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE),
                new ArrayList<>());
        segments.add(segment);
      }
      long offset = segment.channel().position();
      for (ByteBuffer bytes = ByteBuffer.wrap(block.getBuffer(), 0, block.size());
          bytes.hasRemaining(); ) {
        segment.channel().write(bytes);
      }
      segment
          .extents()
          .add(
              new Extent(
                  offset,
                  block.size(),
                  computeChecksum(block.getBuffer(), block.size()),
                  block.getRowCount(),
                  firstPosition));
      idleSegments.add(segment);
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Passes on all blocks, on several threads. Requires that no block is added any more. */
  void readBlocks(BlockConsumer consumer) {

    List<Future<?>> results = new ArrayList<>();
    try (ExecutorService workers = Executors.newFixedThreadPool(DuckDatabase.getThreadCount())) {
      for (Segment segment : segments) {
        results.add(
            workers.submit(
                () -> {
                  for (Extent extent : segment.extents()) {
                    consumer.acceptBlock(
                        readBlock(segment, extent), extent.rowCount(), extent.firstPosition());
                  }
                }));
      }
    }
    for (Future<?> result : results) {
      if (result.state() == Future.State.FAILED) {
        throw result.exceptionNow() instanceof GenlockException known
            ? known
            : new GenlockException(
                ErrorCode.INTERNAL,
                "reading failed: " + result.exceptionNow(),
                result.exceptionNow());
      }
    }
  }

  private static byte[] readBlock(Segment segment, Extent extent) {
    ByteBuffer block = ByteBuffer.allocate(extent.length());
    try {
      while (block.hasRemaining()) {
        if (segment.channel().read(block, extent.offset() + block.position()) < 0) {
          throw new EOFException("a temporary file is truncated");
        }
      }
      if (computeChecksum(block.array(), extent.length()) != extent.checksum()) {
        throw new IOException("a temporary file fails its checksum");
      }
      return block.array();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private static GenlockException createError(IOException cause) {
    return new GenlockException(
        ErrorCode.UNAVAILABLE,
        "the encoded rows cannot be kept in %s: %s; name another directory with GENLOCK_JAVA_OPTS=-Djava.io.tmpdir=DIR"
            .formatted(System.getProperty("java.io.tmpdir"), cause),
        cause);
  }

  @Override
  public void close() {
    segments.forEach(segment -> IOUtils.closeQuietly(segment.channel()));
  }
}
