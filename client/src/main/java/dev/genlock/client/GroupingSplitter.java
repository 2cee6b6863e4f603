package dev.genlock.client;

import dev.genlock.client.write.WriteMode;
import dev.genlock.client.write.WritePart;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.EventCollisions;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Divides a write of an event source among its groupings. Thread-safe. */
final class GroupingSplitter {
  private final List<SourceGeneration> groupings = new ArrayList<>();
  private final List<EventCollisions> collisions = new ArrayList<>();
  private final ConcurrentLinkedQueue<EventFanOut> idleFanOuts = new ConcurrentLinkedQueue<>();

  GroupingSplitter(SourceGeneration source, List<SourceGeneration> otherGroupings) {
    groupings.add(source);
    groupings.addAll(otherGroupings);
    if (hasCopies()) {
      for (SourceGeneration grouping : groupings) {
        collisions.add(
            new EventCollisions(grouping.definition(), RowLayout.of(grouping.definition())));
      }
    }
  }

  /** Returns whether the rows are copied, so that only {@link #splitBlock} can find their ties. */
  boolean hasCopies() {
    return groupings.size() > 1;
  }

  /** Returns the parts that have rows, or throws if a row is invalid in any grouping. */
  List<WritePart> splitBlock(byte[] block, WriteMode mode) {
    return splitBlock(block, new BitSet(0), mode);
  }

  /** {@code omittedCopies} is as for {@link EventFanOut#splitRows(byte[], BitSet)}. */
  List<WritePart> splitBlock(byte[] block, BitSet omittedCopies, WriteMode mode) {
    if (!hasCopies() || block.length == 0) {
      return List.of(new WritePart(groupings.get(0).keyspaceId(), block, mode));
    }
    EventFanOut idleFanOut = idleFanOuts.poll();
    EventFanOut fanOut =
        idleFanOut != null ? idleFanOut : new EventFanOut(groupings.get(0).definition());
    List<RowBlockWriter> copies = fanOut.splitRows(block, omittedCopies);
    RetractionOrderCheck.checkRetractions(block, omittedCopies, fanOut, collisions);
    idleFanOuts.add(fanOut);
    List<WritePart> parts = new ArrayList<>();
    for (int index = 0; index < copies.size(); index++) {
      SourceGeneration grouping = groupings.get(index);
      if (copies.get(index).getRowCount() > 0) {
        checkRowSizes(grouping, copies.get(index));
        parts.add(
            new WritePart(
                grouping.keyspaceId(),
                GroupingTies.removeTies(block, copies.get(index), collisions.get(index))
                    .toByteArray(),
                selectMode(mode, index),
                collisions.get(index)));
      }
    }
    return parts;
  }

  static void checkRowSizes(SourceGeneration source, RowBlockWriter block) {
    RowBlockReader row = block.createReader();
    for (int index = 0; row.next(); index++) {
      try {
        source.checkRowSize(row.getKeyLength(), row.getRowLength());
      } catch (GenlockException e) {
        throw e.withContext("rows[" + index + "]");
      }
    }
  }

  /**
   * Returns {@code mode} for the grouping at {@code groupingIndex}. A replace load adds that index
   * to its token, because the data versions that it stages in the groupings have consecutive ids.
   */
  private static WriteMode selectMode(WriteMode mode, int groupingIndex) {
    ClientRequest.Writer writer = mode.writer();
    return writer == null || mode.kind() != ClientRequest.WriteKind.REPLACE
        ? mode
        : new WriteMode(
            mode.kind(), ClientRequest.Writer.ofReplaceLoad((int) writer.token() + groupingIndex));
  }
}
