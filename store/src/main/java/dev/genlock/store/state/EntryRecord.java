package dev.genlock.store.state;

import dev.genlock.store.file.RowFile;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.file.RowFileSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A log entry as a voter's disk holds it: with references in place of its {@link StagedBlock}s. An
 * entry without such blocks is its own record.
 *
 * <pre>
 * u8 {@link #FORMAT}, i32 blockCount,
 * (i32 entryOffset, i64 fileId, i32 index, i64 offset, i32 length, i32 rowCount)*,
 * the other bytes of the entry
 * </pre>
 */
public final class EntryRecord {
  /** No {@link LogEntry} starts with this byte. */
  private static final byte FORMAT = 64;

  private static final int HEADER_BYTES = 5;
  private static final int REFERENCE_BYTES = 32;

  private final List<Reference> references = new ArrayList<>(0);

  /** The entry, whose blocks are zero until they are set. */
  private final byte[] entryBytes;

  private record Reference(int entryOffset, RowFileIo.Block address, int rowCount) {}

  public EntryRecord(byte[] bytes) {
    if (bytes[0] != FORMAT) {
      entryBytes = bytes;
      return;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes).position(1);
    int blockBytes = 0;
    for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
      references.add(
          new Reference(
              input.getInt(),
              new RowFileIo.Block(input.getLong(), input.getInt(), input.getLong(), input.getInt()),
              input.getInt()));
      blockBytes += references.getLast().address.length();
    }
    entryBytes = new byte[input.remaining() + blockBytes];
    int offset = 0;
    for (Reference reference : references) {
      input.get(entryBytes, offset, reference.entryOffset - offset);
      offset = reference.entryOffset + reference.address.length();
    }
    input.get(entryBytes, offset, input.remaining());
  }

  /** {@code blocks} must be in ascending order of their entry offsets. */
  public static byte[] encode(LogEntry entry, List<StagedBlock> blocks) {
    byte[] entryBytes = entry.getBytes();
    if (blocks.isEmpty()) {
      return entryBytes;
    }
    int blockBytes = blocks.stream().mapToInt(block -> block.address().length()).sum();
    ByteBuffer output =
        ByteBuffer.allocate(
            HEADER_BYTES + blocks.size() * REFERENCE_BYTES + entryBytes.length - blockBytes);
    output.put(FORMAT).putInt(blocks.size());
    for (StagedBlock block : blocks) {
      RowFileIo.Block address = block.address();
      output.putInt(block.entryOffset()).putLong(address.fileId()).putInt(address.index());
      output.putLong(address.offset()).putInt(address.length()).putInt(block.rowCount());
    }
    int offset = 0;
    for (StagedBlock block : blocks) {
      output.put(entryBytes, offset, block.entryOffset() - offset);
      offset = block.getEndOffset();
    }
    return output.put(entryBytes, offset, entryBytes.length - offset).array();
  }

  /** Returns the entry. Its rows are complete once every block has been set. */
  public LogEntry getEntry() {
    return new LogEntry(entryBytes);
  }

  public List<RowFileIo.Block> listAddresses() {
    return references.stream().map(Reference::address).toList();
  }

  /** Sets the rows of the block at {@code blockIndex} of {@link #listAddresses}. */
  public void setBlock(int blockIndex, byte[] rows) {
    System.arraycopy(rows, 0, entryBytes, references.get(blockIndex).entryOffset, rows.length);
  }

  /**
   * Reads and sets all blocks at a start, which blocks. The caller gets a reference to the file of
   * each.
   */
  public List<StagedBlock> recoverBlocks(RowFileSet files) {
    List<StagedBlock> blocks = new ArrayList<>();
    for (Reference reference : references) {
      RowFile file = files.openFile(reference.address.fileId());
      boolean isNew = file.recoverBlock(reference.address, reference.rowCount);
      blocks.add(
          new StagedBlock(
              reference.entryOffset, file, reference.address, reference.rowCount, !isNew));
    }
    int[] readCount = {0};
    files.readBlocks(listAddresses(), rows -> setBlock(readCount[0]++, rows));
    return blocks;
  }
}
