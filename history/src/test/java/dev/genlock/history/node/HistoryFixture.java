package dev.genlock.history.node;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex.KeyRange;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.timeline.HeapBudget;
import dev.genlock.history.timeline.KeyTimeline;
import dev.genlock.history.timeline.SourceTimeline;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The history of one source in one shard. A row is named by its event time. */
abstract class HistoryFixture {
  static final long UNKNOWN = -1;
  static final long ABSENT = 0;
  static final long ERASED_KEY = 4711;
  static final long ERASURE_MICROS = 500;
  static final KeyRange KEYS = new KeyRange(1, 1, 1, List.of(0), 0);
  static final SourceDefinition DEFINITION =
      new SourceDefinition(
              "stats",
              List.of(new EntityDefinition("item", "id", ValueType.INT64)),
              "time",
              null,
              List.of(ColumnDefinition.of("x", ValueType.INT64)),
              InitialLoad.NONE,
              null,
              null,
              null)
          .withRetention(Duration.ofSeconds(1));
  static final Source SOURCE = new Source(1, 1, 1, DEFINITION, 0, Long.MAX_VALUE, 0, null, 0);

  @TempDir Path path;
  HistoryWriter writer;

  @BeforeEach
  void openHistory() throws IOException {
    writer = HistoryWriter.open(new HistoryDirectory(DataLocation.of(path)), "cluster", 0);
    writer.updateSources(List.of(SOURCE), 0, 1, 1, List.of());
  }

  static Erasure createErasure(long epoch) {
    byte[] hashKey = new byte[ErasureHasher.HASH_KEY_LENGTH];
    byte[] digest = new ErasureHasher(hashKey).computeDigest("item", ERASED_KEY);
    return new Erasure(1, epoch, ERASURE_MICROS, "item", hashKey, digest, true, false);
  }

  static byte[] createRow(long micros) {
    RowWriter row = new RowWriter(RowLayout.of(DEFINITION));
    row.begin(micros, micros);
    row.setMissing(0, FeatureStatus.NULL);
    int length = row.finish();
    return Arrays.copyOf(row.getBuffer(), length);
  }

  static byte[] createRowBlock(long id, byte[] row) {
    byte[] key = KeyCodec.encodeInt64(id);
    RowBlockWriter rows = new RowBlockWriter();
    rows.append(1, key, 0, key.length, row, 0, row.length);
    return rows.toByteArray();
  }

  List<Long> findRows(long id, long... times) throws IOException {
    SourceTimeline timeline =
        new SourceTimeline(
            writer.directory,
            writer.directory.readNewestIndex(),
            new SourceTimeline.Query(SOURCE, Long.MAX_VALUE, 0, new HeapBudget(Long.MAX_VALUE)));
    KeyTimeline key = timeline.addLookup(KeyCodec.encodeInt64(id), times[0]);
    Arrays.stream(times).forEach(time -> timeline.addLookup(KeyCodec.encodeInt64(id), time));
    timeline.readRows();
    return Arrays.stream(times)
        .mapToObj(
            time -> {
              byte[] row = key.findRow(time);
              return row == null
                  ? ABSENT
                  : KeyTimeline.isUnknownRow(row) ? UNKNOWN : RowHeader.getEventTimeMicros(row, 0);
            })
        .toList();
  }
}
