package dev.genlock.store.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a checkpoint or snapshot except its rows. Format version 1 has no {@code
 * erasedEpoch}, {@code timeMicros}, {@code versionId}, {@code stagedVersionId} or {@code columns},
 * and its chunks also hold rows of views, which are skipped. Only format version 3 has {@code
 * latestRowMicros} and {@link FileChunks}.
 *
 * @param term the term of the entry at {@code index}
 */
public record CheckpointHeader(
    int formatVersion,
    long index,
    long term,
    List<Source> sources,
    List<View> views,
    long erasedEpoch,
    long timeMicros,
    long latestRowMicros) {
  static final int FORMAT_VERSION = 3;

  /** The metadata of a source table. A version id of 0 stands for the initial version, or none. */
  public record Source(
      int id,
      long newestEventTimeMicros,
      List<Interval> activity,
      int versionId,
      int stagedVersionId,
      List<Column> columns,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long directWriteMicros) {
    public Source {
      columns = columns == null ? List.of() : columns;
    }
  }

  /** A derived column of a source table. */
  public record Column(long id, ColumnState state) {}

  /** A {@link ShardView}. */
  public record View(int id, int sourceId, long backfillEpoch, long completedEpoch) {}

  public static CheckpointHeader decode(byte[] bytes) {
    CheckpointHeader header = MessageCodec.decode(bytes, CheckpointHeader.class);
    if (header.formatVersion < 1 || header.formatVersion > FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "checkpoint has format version %d, but this release reads 1 to %d"
              .formatted(header.formatVersion, FORMAT_VERSION));
    }
    return header;
  }

  public boolean mayReferToFiles() {
    return formatVersion >= 3;
  }

  public byte[] encode() {
    return MessageCodec.encode(this);
  }
}
