package dev.genlock.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes row blocks, each after its length, and takes back those that a scan will repeat. The
 * checksum and most of the sync overlap the scan.
 */
final class RowFileWriter implements AutoCloseable {
  private static final long SYNC_INTERVAL_BYTES = 32 << 20;

  private record BlockStart(long offset, long rowCount, MessageDigest digest) {}

  private final FileChannel channel;
  private final List<BlockStart> starts = new ArrayList<>();
  private long rowCount;
  private MessageDigest digest = BackupDirectory.createDigest();
  private CompletableFuture<Void> sync = CompletableFuture.completedFuture(null);
  private long unsyncedBytes;

  RowFileWriter(Path file) throws IOException {
    channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE);
  }

  long getRowCount() {
    return rowCount;
  }

  void addBlock(byte[] block) {
    putBlock(block, starts.size());
  }

  /** Replaces the blocks from {@code index} on. An empty {@code block} is not saved. */
  void putBlock(byte[] block, int index) {
    try {
      if (index < starts.size()) {
        channel.truncate(starts.get(index).offset());
        rowCount = starts.get(index).rowCount();
        digest = starts.get(index).digest();
        starts.subList(index, starts.size()).clear();
      }
      if (block.length > 0) {
        starts.add(new BlockStart(channel.position(), rowCount, copyDigest()));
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

  private MessageDigest copyDigest() {
    try {
      return (MessageDigest) digest.clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
