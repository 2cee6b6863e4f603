package dev.genlock.harness.echo;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.harness.bench.CheckedRead;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.serving.ReadFrames;
import java.util.List;

/**
 * Estimates the lengths of Genlock's frames for a workload's calls, from sample rows. Immutable.
 */
final class MessageSizes {
  private static final int SAMPLE_ROW_COUNT = 16;
  private static final int GROUP_HEADER_BYTES = 2 * Short.BYTES;
  private static final int KEY_BYTES = Short.BYTES + Long.BYTES;

  private final int entityCount;
  private final int candidateEntityIndex;
  private final int[] sourceRowBytes;
  private final int[] servedRowBytes;

  MessageSizes(Workload workload) {
    List<WorkloadView> views = workload.getViews();
    entityCount = workload.getEntities().size();
    candidateEntityIndex = workload.getCandidateEntityIndex();
    sourceRowBytes =
        views.stream().mapToInt(view -> measureRowBytes(view, Oracle.SOURCE)).toArray();
    servedRowBytes =
        views.stream()
            .mapToInt(
                view ->
                    (measureRowBytes(view, 1) - RowBlockWriter.ENTRY_HEADER_SIZE - Long.BYTES)
                        * view.getServedFeatureCount()
                        / view.getFeatureCount())
            .toArray();
  }

  int getRequestBytes(CheckedRead read) {
    return ReadFrames.REQUEST_HEADER_BYTES
        + entityCount * GROUP_HEADER_BYTES
        + read.getDeployment().views().size() * Short.BYTES
        + (entityCount + read.getVectorCount() - 1) * KEY_BYTES;
  }

  int getReplyBytes(CheckedRead read) {
    int bytes = ReadFrames.REPLY_HEADER_BYTES;
    for (WorkloadView view : read.getDeployment().views()) {
      int keyCount = view.getEntityIndex() == candidateEntityIndex ? read.getVectorCount() : 1;
      for (int index = 0; index < keyCount; index++) {
        boolean hasRow = Oracle.isCovered(view, read.getKey(index, view.getEntityIndex()));
        bytes += Integer.BYTES + (hasRow ? servedRowBytes[view.getIndex()] : 0);
      }
    }
    return bytes;
  }

  int getWriteBytes(WorkloadView view, int rowCount) {
    return ReadFrames.REQUEST_HEADER_BYTES + rowCount * sourceRowBytes[view.getIndex()];
  }

  /** Returns the mean size of a row in a block, which adds its key, table id and length. */
  private static int measureRowBytes(WorkloadView view, int generation) {
    RowEncoder encoder = new RowEncoder(view, generation, 0);
    RowBlockWriter block = new RowBlockWriter();
    for (int key = 0; key < SAMPLE_ROW_COUNT; key++) {
      encoder.appendRow(block, key, 0);
    }
    return block.size() / SAMPLE_ROW_COUNT;
  }
}
