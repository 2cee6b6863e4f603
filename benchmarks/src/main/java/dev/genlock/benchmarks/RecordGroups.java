package dev.genlock.benchmarks;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadEntity;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.store.table.LookupBatch;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableMemory;
import java.util.Arrays;

/**
 * An experiment: one record per entity key, with a bitmap of its sources, the end of each row, and
 * the rows with 8 bytes of event time and flags.
 */
final class RecordGroups {
  private static final int BITMAP_BYTES = 32;

  final TableMemory memory = new TableMemory();
  private final TableDirectory tables = new TableDirectory();
  private final LookupBatch lookups = new LookupBatch();
  private final int[] entityIndexes;
  private final int[] sourceIndexes;
  private final int[] groups = new int[LookupBatch.WINDOW_SIZE];
  private final int[] starts = new int[LookupBatch.WINDOW_SIZE];
  private final int[] ends = new int[LookupBatch.WINDOW_SIZE];
  private final byte[] buffer = new byte[1 << 16];

  RecordGroups(Workload workload, RowTable[] sourceTables) {
    entityIndexes = new int[sourceTables.length];
    sourceIndexes = new int[sourceTables.length];
    byte[] key = new byte[Long.BYTES];
    byte[] row = new byte[1 << 12];
    for (WorkloadEntity entity : workload.getEntities()) {
      RowTable table = memory.createTable(entity.index());
      for (long id = 0; id < entity.spec().keyCount(); id++) {
        LittleEndian.putLong(key, 0, id);
        long hash = KeyHash.computeInt64(id);
        int rowCount = 0;
        for (WorkloadView view : workload.getViews(entity)) {
          rowCount += sourceTables[view.getIndex()].contains(hash, key, 0, key.length) ? 1 : 0;
        }
        Arrays.fill(buffer, 0, BITMAP_BYTES, (byte) 0);
        int end = BITMAP_BYTES + 2 * rowCount + 2;
        int directoryEnd = BITMAP_BYTES;
        LittleEndian.putUnsignedShort(buffer, directoryEnd, end);
        int sourceIndex = 0;
        for (WorkloadView view : workload.getViews(entity)) {
          entityIndexes[view.getIndex()] = entity.index();
          sourceIndexes[view.getIndex()] = sourceIndex;
          int length = sourceTables[view.getIndex()].copyRow(hash, key, 0, key.length, row, 0);
          if (length >= 0) {
            buffer[sourceIndex >>> 3] |= (byte) (1 << (sourceIndex & 7));
            System.arraycopy(row, 13, buffer, end, length - 13);
            end += length - 13;
            directoryEnd += 2;
            LittleEndian.putUnsignedShort(buffer, directoryEnd, end);
          }
          sourceIndex++;
        }
        table.put(hash, key, 0, key.length, buffer, 0, end);
      }
      tables.publish(entity.index(), table, 1);
      memory.reclaim();
    }
  }

  /** Copies the rows of one window of lookups, and returns their size. */
  int readWindow(int[] viewIndexes, byte[] keys, int first) {
    int groupCount = 0;
    for (int i = 0; i < groups.length; i++) {
      int entity = entityIndexes[viewIndexes[first + i]];
      if (i == 0 || entity != entityIndexes[viewIndexes[first + i - 1]]) {
        long hash = KeyHash.compute(keys, (first + i) * Long.BYTES, Long.BYTES);
        lookups.setLookup(groupCount++, tables, entity, 1, hash);
      }
      groups[i] = groupCount - 1;
    }
    lookups.findRecords(0, groupCount);
    boolean isFound = false;
    for (int i = 0; i < groups.length; i++) {
      if (i == 0 || groups[i] != groups[i - 1]) {
        isFound = lookups.findRow(groups[i], keys, (first + i) * Long.BYTES, Long.BYTES) >= 0;
        if (isFound) {
          lookups.copyRange(groups[i], 0, BITMAP_BYTES, buffer);
        }
      }
      int source = sourceIndexes[viewIndexes[first + i]];
      long word = LittleEndian.getLong(buffer, source / 64 * Long.BYTES);
      starts[i] = ends[i] = 0;
      if (isFound && (word >>> source & 1) != 0) {
        int rank = Long.bitCount(word & ~(-1L << source));
        for (int index = 0; index < source / 64; index++) {
          rank += Long.bitCount(LittleEndian.getLong(buffer, index * Long.BYTES));
        }
        int entry = BITMAP_BYTES + 2 * rank;
        lookups.copyRange(groups[i], entry, entry + Long.BYTES, buffer);
        starts[i] = LittleEndian.getUnsignedShort(buffer, entry);
        ends[i] = LittleEndian.getUnsignedShort(buffer, entry + 2);
      }
    }
    // The first and last word of each row are loaded ahead, so that their misses overlap.
    for (int i = 0; i < groups.length; i++) {
      if (ends[i] != 0) {
        lookups.copyRange(groups[i], starts[i], starts[i] + Long.BYTES, buffer);
        lookups.copyRange(groups[i], ends[i] - Long.BYTES, ends[i], buffer);
      }
    }
    int byteCount = 0;
    for (int i = 0; i < groups.length; i++) {
      if (ends[i] != 0) {
        lookups.copyRange(groups[i], starts[i], ends[i], buffer);
        byteCount += ends[i] - starts[i];
      }
    }
    return byteCount;
  }
}
