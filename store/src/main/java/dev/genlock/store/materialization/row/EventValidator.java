package dev.genlock.store.materialization.row;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.materialization.generation.IndexedSource;
import org.jspecify.annotations.Nullable;

/** Checks that exactly the rows of event sources have event keys, which agree with their rows. */
final class EventValidator {
  private EventValidator() {}

  /** Checks the row at the position of {@code row}, whose layout is valid. */
  static void checkRow(IndexedSource source, RowBlockReader row, ClientRequest.WriteKind kind) {
    boolean isEventSource = source.generation().definition().isEventSource();
    String defect;
    if (isEventSource
        != EventKey.isEventKey(row.getBuffer(), row.getKeyOffset(), row.getKeyLength())) {
      defect = isEventSource ? "lacks an event key" : "has an event key";
    } else if (isEventSource && kind == ClientRequest.WriteKind.OVERWRITE) {
      defect = "is an overwrite; write the event again instead";
    } else {
      defect = isEventSource ? findDefect(source, row) : null;
    }
    if (defect != null) {
      throw GenlockException.invalidArgument("a row of " + source.getName() + " " + defect);
    }
  }

  private static @Nullable String findDefect(IndexedSource source, RowBlockReader row) {
    SourceDefinition definition = source.generation().definition();
    byte[] block = row.getBuffer();
    int offset = row.getRowOffset();
    long timeMicros = EventKey.getTimeMicros(block, row.getKeyOffset(), row.getKeyLength());
    long orderMicros = RowTrailer.getOrderMicros(block, offset, row.getRowLength());
    if (timeMicros != RowHeader.getEventTimeMicros(block, offset)
        || Timestamps.truncateToMillis(timeMicros) != Timestamps.truncateToMillis(orderMicros)) {
      return "has an event time or an order time other than that of its event key";
    }
    int idColumn = definition.findColumnIndex(definition.requireEvents().idField());
    ValueType idType = source.layout().getType(idColumn);
    Object id = EventKey.decodeId(idType, block, row.getKeyOffset(), row.getKeyLength());
    return RowHeader.isTombstone(block, offset)
            || id.equals(source.layout().getValue(block, offset, idColumn))
        ? null
        : "has an id other than that of its event key";
  }
}
