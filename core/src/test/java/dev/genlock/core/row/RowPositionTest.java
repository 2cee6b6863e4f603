package dev.genlock.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowPositionTest {
  private static final SourceDefinition SOURCE =
      new SourceDefinition(
          "orders",
          List.of(),
          "event_time",
          null,
          List.of(ColumnDefinition.of("name", ValueType.STRING)),
          InitialLoad.NONE,
          null,
          null,
          null);
  private static final RowLayout LAYOUT = RowLayout.of(SOURCE);

  @Test
  void rowsAscendByOrderTimeCorrectionNumberOriginTieValueAndOffset() {
    assertAscending(
        createStreamRow(999, 9, 9),
        createRow(1000, 5, "b"),
        createRow(1000, 6, "a"),
        createRow(1000, 6, "b"),
        createTombstone(1000, 6),
        markAsCorrection(createRow(1, 0, "a"), 1000, 3),
        createRow(1999, 0, "a"),
        createStreamRow(1500, -1, 9),
        createStreamRow(1999, 0, 1),
        markRow(createTombstone(1000, 0), 1000, 0, 2),
        markRow(createRow(9000, 0, "a"), 1000, 0, 3),
        markRow(createRow(1, 0, "a"), 1000, 0, 4),
        createStreamRow(1001, 7, 0),
        markRow(createRow(1, 0, "a"), 1000, 7, 1),
        markAsCorrection(createRow(1999, 0, "a"), 1999, 1),
        markAsCorrection(createRow(1, 0, "a"), 1999, 2),
        markAsCorrection(createRow(2, 0, "a"), 1999, 2),
        createRow(2000, 0, "a"));
  }

  @Test
  void streamOriginSurvivesValidationAndProjection() {
    RowProjector projector = new RowProjector(SOURCE, SOURCE);
    for (byte[] plain : List.of(createRow(1000, 5, "abc"), createTombstone(1000, 5))) {
      for (int fields = 0; fields < 4; fields++) {
        byte[] row = markRow(plain, 1000 + fields / 2, fields % 2, 77);
        LAYOUT.validate(row, 0, row.length);
        int length = projector.apply(row, 0, row.length);

        assertThat(Arrays.copyOf(projector.getOutput(), length)).isEqualTo(row);
        assertThat(row).hasSize(plain.length + Long.BYTES * Integer.bitCount(fields));
        assertThatThrownBy(() -> LAYOUT.validate(row, 0, row.length - 1))
            .hasMessageContaining("malformed row");
      }
    }
  }

  private static void assertAscending(byte[]... rows) {
    for (int i = 0; i < rows.length; i++) {
      for (int j = 0; j < rows.length; j++) {
        int order = RowPosition.compare(rows[i], 0, rows[i].length, rows[j], 0, rows[j].length);
        assertThat(Integer.signum(order))
            .as("rows %d and %d", i, j)
            .isEqualTo(Integer.compare(i, j));
      }
    }
  }

  private static byte[] markAsCorrection(byte[] row, long orderMicros, long number) {
    return RowTrailer.setTrailer(row, 0, row.length, orderMicros, number);
  }

  private static byte[] createStreamRow(long eventMicros, long tieValue, long recordOffset) {
    return markRow(createRow(eventMicros, 0, "a"), eventMicros, tieValue, recordOffset);
  }

  private static byte[] markRow(byte[] row, long orderMicros, long tieValue, long recordOffset) {
    return StreamOrigin.markRow(row, row.length, orderMicros, tieValue, recordOffset);
  }

  private static byte[] createRow(long eventMicros, long createdMicros, String name) {
    RowWriter writer = new RowWriter(LAYOUT);
    writer.begin(eventMicros, createdMicros);
    writer.setString(0, name);
    return writer.toByteArray();
  }

  private static byte[] createTombstone(long eventMicros, long createdMicros) {
    RowWriter writer = new RowWriter(LAYOUT);
    writer.writeTombstone(eventMicros, createdMicros);
    return writer.toByteArray();
  }
}
