package dev.genlock.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;

/** Writes row blocks, each after its length. The checksum and most of the sync overlap the scan. */
final class RowFileWriter implements AutoCloseable {
  private static final long SYNC_INTERVAL_BYTES = 16 << 20;

  private final FileChannel channel;

  private long rowCount;
  private final MessageDigest digest = BackupDirectory.createDigest();
  private CompletableFuture<Void> sync = CompletableFuture.completedFuture(null);
  private long unsyncedBytes;

  RowFileWriter(Path file) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  long getRowCount() {
    return rowCount;
  }

  /** An empty {@code block} is not saved. */
  void addBlock(byte[] block) {
    try {
      if (block.length > 0) {
        writeBlock(block);
        rowCount += BackupDirectory.countRows(block);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds the empty block that marks the end, and returns the file's checksum. */
  byte[] writeEnd() throws IOException {
    writeBlock(new byte[0]);
    // A failed sync is reported once, so a later one would not show it.
    sync.join();
    return digest.digest();
  }

  private void writeBlock(byte[] block) throws IOException {
    byte[] length = ByteBuffer.allocate(Integer.BYTES).putInt(block.length).array();
    digest.update(length);
    digest.update(block);
    ByteBuffer[] buffers = {ByteBuffer.wrap(length), ByteBuffer.wrap(block)};
    while (buffers[0].hasRemaining() || buffers[1].hasRemaining()) {
      channel.write(buffers);
    }
    unsyncedBytes += block.length;
    if (unsyncedBytes >= SYNC_INTERVAL_BYTES && sync.isDone()) {
      unsyncedBytes = 0;
      sync = sync.thenRunAsync(this::syncChannel);
    }
  }

  private void syncChannel() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
