package dev.genlock.store.state;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.transport.Connection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a shard's log, kept in its encoded form, which is the same on disk and on the wire.
 * Entries are physical: they hold finished rows, so replicas need no definitions to apply them and
 * replaying one is idempotent.
 *
 * <pre>
 * u8 format, u8 hasSourceRows, i64 term, i64 index, i64 previousTerm, i64 commitIndex, i64 time,
 * i32 commandCount, i32 backfillBytes, i32 viewBytes, i32 sourceBytes,
 * (u8 kind, i32 tableId, i32 sourceId, i64 value)*, backfill rows, view rows, source rows
 * </pre>
 *
 * The backfill rows include every row of a staged view, because no read waits for those. An empty
 * row removes its key. Format 1 has neither of these, and no {@link TableIds} but the plain ones.
 */
public final class LogEntry {
  private static final byte FORMAT_VERSION = 2;
  private static final int HAS_SOURCE_ROWS_OFFSET = 1;
  private static final int TERM_OFFSET = 2;
  private static final int INDEX_OFFSET = 10;
  private static final int PREVIOUS_TERM_OFFSET = 18;
  private static final int COMMIT_INDEX_OFFSET = 26;
  private static final int TIME_OFFSET = 34;
  private static final int COMMAND_COUNT_OFFSET = 42;
  private static final int BACKFILL_BYTES_OFFSET = 46;
  private static final int VIEW_BYTES_OFFSET = 50;
  private static final int SOURCE_BYTES_OFFSET = 54;
  private static final int HEADER_BYTES = 58;
  private static final int COMMAND_BYTES = 17;
  private static final int MAX_FRAME_OVERHEAD_BYTES = 64;

  private final byte[] bytes;
  private @Nullable LogEntry withoutSourceRows;

  /** What an entry changes. Backfill rows are applied first, so view rows override them. */
  public record Content(
      long timeMicros,
      List<TableCommand> commands,
      RowBlockWriter backfillRows,
      RowBlockWriter viewRows,
      RowBlockWriter sourceRows) {
    public static Content createEmpty() {
      RowBlockWriter noRows = new RowBlockWriter();
      return new Content(0, List.of(), noRows, noRows, noRows);
    }

    public boolean isEmpty() {
      return commands.isEmpty() && backfillRows.size() + viewRows.size() + sourceRows.size() == 0;
    }
  }

  public LogEntry(byte[] bytes) {
    if (bytes[0] < 1 || bytes[0] > FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "log entry has format version "
              + bytes[0]
              + ", but this release reads 1 to "
              + FORMAT_VERSION);
    }
    this.bytes = bytes;
  }

  public static LogEntry create(
      long term, long index, long previousTerm, long commitIndex, Content content) {
    List<RowBlockWriter> blocks =
        List.of(content.backfillRows, content.viewRows, content.sourceRows);
    int length = HEADER_BYTES + content.commands.size() * COMMAND_BYTES;
    for (RowBlockWriter block : blocks) {
      length += block.size();
    }
    byte[] bytes = new byte[length];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    output.put(FORMAT_VERSION).put((byte) 1).putLong(term).putLong(index).putLong(previousTerm);
    output.putLong(commitIndex).putLong(content.timeMicros).putInt(content.commands.size());
    for (RowBlockWriter block : blocks) {
      output.putInt(block.size());
    }
    for (TableCommand command : content.commands) {
      output.put(command.kind().number).putInt(command.tableId());
      output.putInt(command.sourceId()).putLong(command.value());
    }
    for (RowBlockWriter block : blocks) {
      output.put(block.getBuffer(), 0, block.size());
    }
    return new LogEntry(bytes);
  }

  /** Returns the form that caches receive. */
  public LogEntry getWithoutSourceRows() {
    if (withoutSourceRows == null) {
      byte[] copy = Arrays.copyOf(bytes, bytes.length - getInt(SOURCE_BYTES_OFFSET));
      copy[HAS_SOURCE_ROWS_OFFSET] = 0;
      LittleEndian.putInt(copy, SOURCE_BYTES_OFFSET, 0);
      withoutSourceRows = new LogEntry(copy);
    }
    return withoutSourceRows;
  }

  /** Returns whether the entry fits in no frame. Only format 1 has such entries. */
  public boolean isOversized() {
    return bytes.length > Connection.MAX_FRAME_BYTES - MAX_FRAME_OVERHEAD_BYTES;
  }

  /**
   * Returns an entry that has the same effect once backfills have run again: it has no view rows,
   * and drops the views whose rows this one writes.
   */
  public LogEntry removeViewRows() {
    Set<TableCommand> commands = new LinkedHashSet<>();
    for (int i = 0; i < getCommandCount(); i++) {
      commands.add(getCommand(i));
    }
    for (RowBlockReader rows = readViewRows(); rows.next(); ) {
      commands.add(new TableCommand(TableCommand.Kind.DROP_TABLE, rows.getTableId(), 0));
    }
    RowBlockWriter noRows = new RowBlockWriter();
    RowBlockWriter sourceRows = new RowBlockWriter();
    for (RowBlockReader rows = readSourceRows(); rows.next(); ) {
      sourceRows.append(rows.getTableId(), rows);
    }
    return create(
        getTerm(),
        getIndex(),
        getPreviousTerm(),
        getCommitIndex(),
        new Content(getTimeMicros(), List.copyOf(commands), noRows, noRows, sourceRows));
  }

  /** Returns the encoded entry, which must not be modified. */
  public byte[] getBytes() {
    return bytes;
  }

  public boolean hasSourceRows() {
    return bytes[HAS_SOURCE_ROWS_OFFSET] != 0;
  }

  @Override
  public String toString() {
    String content = readViewRows().next() ? " with view rows" : "";
    return "entry " + getIndex() + " of term " + getTerm() + content;
  }

  public long getTerm() {
    return LittleEndian.getLong(bytes, TERM_OFFSET);
  }

  public long getIndex() {
    return LittleEndian.getLong(bytes, INDEX_OFFSET);
  }

  public long getPreviousTerm() {
    return LittleEndian.getLong(bytes, PREVIOUS_TERM_OFFSET);
  }

  /** Returns the primary's commit index when it created this entry. */
  public long getCommitIndex() {
    return LittleEndian.getLong(bytes, COMMIT_INDEX_OFFSET);
  }

  long getTimeMicros() {
    return LittleEndian.getLong(bytes, TIME_OFFSET);
  }

  int getCommandCount() {
    return getInt(COMMAND_COUNT_OFFSET);
  }

  TableCommand getCommand(int commandIndex) {
    int offset = HEADER_BYTES + commandIndex * COMMAND_BYTES;
    return new TableCommand(
        TableCommand.Kind.fromNumber(bytes[offset]),
        getInt(offset + 1),
        getInt(offset + 5),
        LittleEndian.getLong(bytes, offset + 9));
  }

  RowBlockReader readBackfillRows() {
    return new RowBlockReader(bytes, getRowsOffset(), getInt(BACKFILL_BYTES_OFFSET));
  }

  public RowBlockReader readSourceRows() {
    int length = getInt(SOURCE_BYTES_OFFSET);
    return new RowBlockReader(bytes, bytes.length - length, length);
  }

  /** Reads the view rows that writes produced. Backfill rows are not among them. */
  RowBlockReader readViewRows() {
    return new RowBlockReader(
        bytes, getRowsOffset() + getInt(BACKFILL_BYTES_OFFSET), getInt(VIEW_BYTES_OFFSET));
  }

  private int getRowsOffset() {
    return HEADER_BYTES + getCommandCount() * COMMAND_BYTES;
  }

  private int getInt(int offset) {
    return LittleEndian.getInt(bytes, offset);
  }
}
