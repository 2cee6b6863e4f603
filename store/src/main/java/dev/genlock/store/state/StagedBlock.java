package dev.genlock.store.state;

import dev.genlock.store.file.RowFile;
import dev.genlock.store.file.RowFileIo;

/**
 * Consecutive rows of one staged table in a log entry, which a voter keeps in a row file.
 *
 * @param entryOffset the offset of the rows in the entry's bytes
 * @param isInCheckpoint whether the recovered checkpoint already refers to the block
 */
public record StagedBlock(
    int entryOffset, RowFile file, RowFileIo.Block address, int rowCount, boolean isInCheckpoint) {
  int getEndOffset() {
    return entryOffset + address.length();
  }
}
