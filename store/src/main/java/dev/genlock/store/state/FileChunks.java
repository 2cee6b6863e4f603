package dev.genlock.store.state;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.file.RowFile;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of a checkpoint that refer to a {@link RowFile}. Every other chunk is a row block.
 *
 * <pre>
 * i32 0, which is no table id; i32 the {@link TableIds id} of a table or archive; the file's descriptor
 * </pre>
 */
public final class FileChunks {
  private FileChunks() {}

  /**
   * Adds a chunk of a checkpoint to {@code state}. It reads a table's file, which blocks, but not
   * an archive's.
   *
   * @return the file that the chunk refers to, with a reference for the caller, or null
   */
  public static @Nullable RowFile loadChunk(ShardState state, byte[] chunk) {
    ByteBuffer input = ByteBuffer.wrap(chunk);
    if (!input.hasRemaining() || input.getInt() != 0) {
      state.loadChunk(chunk);
      return null;
    }
    int tableId = input.getInt();
    RowFile file = state.getFiles().openFile(input);
    if (!TableIds.isArchive(tableId)) {
      state.expectRows(tableId, file.getRowCount());
      file.readAllBlocks(
          rows -> {
            // The rows have the id that the table had when the file was written.
            for (RowBlockReader row = new RowBlockReader(rows); row.next(); ) {
              LittleEndian.putInt(
                  rows, row.getKeyOffset() - RowBlockWriter.ENTRY_HEADER_SIZE, tableId);
            }
            state.loadFileRows(rows);
            state.reclaimMemory();
          });
    }
    state.attachFile(tableId, file);
    return file;
  }

  static byte[] encodeChunk(int tableId, RowFile.Prefix blocks) {
    byte[] descriptor = blocks.encodeDescriptor();
    return ByteBuffer.allocate(2 * Integer.BYTES + descriptor.length)
        .putInt(0)
        .putInt(tableId)
        .put(descriptor)
        .array();
  }
}
