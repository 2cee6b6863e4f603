package dev.genlock.store.state;

import dev.genlock.core.image.SourceSet;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.transport.Connection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One entry of a shard's log, kept in its encoded form, which is the same on disk and on the wire.
 * Entries are physical: they hold finished rows, so replicas need no definitions to apply them and
 * replaying one is idempotent.
 *
 * <pre>
 * u8 format, u8 unused, i64 term, i64 index, i64 previousTerm, i64 commitIndex, i64 time,
 * i32 commandCount, i32 backfillBytes, i32 previousStallMillis, i32 sourceBytes,
 * (u8 kind, i32 tableId, i32 sourceId, i64 value)*, backfill rows, view rows, source rows
 * </pre>
 *
 * Source rows are records that writes produce; an empty one removes its key. Backfill rows are
 * records that change only in derived columns that no read uses, so no read waits for them.
 *
 * <p>Only format 1 has view rows, and their length instead of {@code previousStallMillis}. They are
 * skipped, and so are its backfill rows, which belong to views too.
 */
public final class LogEntry {
  private static final byte FORMAT_VERSION = 2;
  private static final int TERM_OFFSET = 2;
  private static final int INDEX_OFFSET = 10;
  private static final int PREVIOUS_TERM_OFFSET = 18;
  private static final int COMMIT_INDEX_OFFSET = 26;
  private static final int TIME_OFFSET = 34;
  private static final int COMMAND_COUNT_OFFSET = 42;
  private static final int BACKFILL_BYTES_OFFSET = 46;
  private static final int PREVIOUS_STALL_OFFSET = 50;
  private static final int SOURCE_BYTES_OFFSET = 54;
  private static final int HEADER_BYTES = 58;
  private static final int COMMAND_BYTES = 17;
  private static final int MAX_FRAME_OVERHEAD_BYTES = 64;

  private final byte[] bytes;

  /** What an entry changes. Backfill rows are applied first, so source rows override them. */
  public record Content(
      long timeMicros,
      List<TableCommand> commands,
      RowBlockWriter backfillRows,
      RowBlockWriter sourceRows) {
    public static Content createEmpty() {
      RowBlockWriter noRows = new RowBlockWriter();
      return new Content(0, List.of(), noRows, noRows);
    }

    public boolean isEmpty() {
      return commands.isEmpty() && backfillRows.size() + sourceRows.size() == 0;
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
    return create(term, index, previousTerm, commitIndex, 0, content);
  }

  public static LogEntry create(
      long term,
      long index,
      long previousTerm,
      long commitIndex,
      int previousStallMillis,
      Content content) {
    byte[] bytes =
        new byte
            [HEADER_BYTES
                + content.commands.size() * COMMAND_BYTES
                + content.backfillRows.size()
                + content.sourceRows.size()];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    output.put(FORMAT_VERSION).put((byte) 0).putLong(term).putLong(index).putLong(previousTerm);
    output.putLong(commitIndex).putLong(content.timeMicros).putInt(content.commands.size());
    output.putInt(content.backfillRows.size()).putInt(previousStallMillis);
    output.putInt(content.sourceRows.size());
    for (TableCommand command : content.commands) {
      output.put(command.kind().number).putInt(command.tableId());
      output.putInt(command.sourceId()).putLong(command.value());
    }
    output.put(content.backfillRows.getBuffer(), 0, content.backfillRows.size());
    output.put(content.sourceRows.getBuffer(), 0, content.sourceRows.size());
    return new LogEntry(bytes);
  }

  /** Returns whether the entry fits in no frame. Only format 1 has such entries. */
  public boolean isOversized() {
    return bytes.length > Connection.MAX_FRAME_BYTES - MAX_FRAME_OVERHEAD_BYTES;
  }

  /** Returns an entry with the same effect, without the view rows of format 1. */
  public LogEntry removeViewRows() {
    return retainRows(SourceSet.ALL);
  }

  /** Returns an entry with all commands, but only the rows of {@code sources}. */
  public LogEntry retainRows(SourceSet sources) {
    return replaceRows(
        selectRows(readBackfillRows(), sources), selectRows(readSourceRows(), sources));
  }

  /** Returns an entry with the same {@link PendingKeys}, which must never be applied. */
  public LogEntry retainKeys() {
    RowBlockWriter keys = new RowBlockWriter();
    for (RowBlockReader rows = readSourceRows(); rows.next(); ) {
      if (TableIds.isServed(rows.getTableId())) {
        keys.append(rows.getTableId(), rows, bytes, 0, 0);
      }
    }
    return replaceRows(new RowBlockWriter(), keys);
  }

  private LogEntry replaceRows(RowBlockWriter backfillRows, RowBlockWriter sourceRows) {
    List<TableCommand> commands =
        IntStream.range(0, getCommandCount()).mapToObj(this::getCommand).toList();
    return create(
        getTerm(),
        getIndex(),
        getPreviousTerm(),
        getCommitIndex(),
        getPreviousStallMillis(),
        new Content(getTimeMicros(), commands, backfillRows, sourceRows));
  }

  private static RowBlockWriter selectRows(RowBlockReader rows, SourceSet sources) {
    RowBlockWriter selected = new RowBlockWriter();
    while (rows.next()) {
      if (sources.contains(TableIds.getBaseId(rows.getTableId()))) {
        selected.append(rows.getTableId(), rows);
      }
    }
    return selected;
  }

  /** Returns the encoded entry, which must not be modified. */
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public String toString() {
    String content = readSourceRows().next() ? " with rows" : "";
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

  public long getTimeMicros() {
    return LittleEndian.getLong(bytes, TIME_OFFSET);
  }

  /** Returns how long after its time the previous entry was decided, or 0 if that is not known. */
  public int getPreviousStallMillis() {
    return bytes[0] == 1 ? 0 : getInt(PREVIOUS_STALL_OFFSET);
  }

  public int getCommandCount() {
    return getInt(COMMAND_COUNT_OFFSET);
  }

  public TableCommand getCommand(int commandIndex) {
    int offset = HEADER_BYTES + commandIndex * COMMAND_BYTES;
    return new TableCommand(
        TableCommand.Kind.fromNumber(bytes[offset]),
        getInt(offset + 1),
        getInt(offset + 5),
        LittleEndian.getLong(bytes, offset + 9));
  }

  RowBlockReader readBackfillRows() {
    int length = bytes[0] == 1 ? 0 : getInt(BACKFILL_BYTES_OFFSET);
    return new RowBlockReader(bytes, HEADER_BYTES + getCommandCount() * COMMAND_BYTES, length);
  }

  public RowBlockReader readSourceRows() {
    int length = getInt(SOURCE_BYTES_OFFSET);
    return new RowBlockReader(bytes, bytes.length - length, length);
  }

  private int getInt(int offset) {
    return LittleEndian.getInt(bytes, offset);
  }
}
