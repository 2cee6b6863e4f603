package dev.genlock.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Writes row blocks, each after its length, and takes back those that a scan will repeat. */
final class RowFileWriter implements AutoCloseable {
  private record BlockStart(long offset, long rowCount) {}

  private final FileChannel channel;
  private final List<BlockStart> starts = new ArrayList<>();
  private long rowCount;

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
        starts.subList(index, starts.size()).clear();
      }
      if (block.length > 0) {
        starts.add(new BlockStart(channel.position(), rowCount));
        writeBlock(block);
        rowCount += BackupDirectory.countRows(block);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An empty block marks the end. */
  void writeEnd() throws IOException {
    writeBlock(new byte[0]);
  }

  private void writeBlock(byte[] block) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES + block.length).putInt(block.length).put(block).flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
