package dev.genlock.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.harness.history.DataCall;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.scenario.ScenarioSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches bytes for the rows that the erasures of a history cover. A row of a source or a view is
 * recognized by the start of its random label together with its event time.
 */
final class ErasedRowSearch {
  private final ScenarioSchema schema;
  private final Map<Long, Long> erasureMicrosByKey = new HashMap<>();
  private final Map<Long, RowWrite> rowsByLabelPrefix = new HashMap<>();

  ErasedRowSearch(ScenarioSchema schema, List<Operation> operations) {
    this.schema = schema;
    for (Operation operation : operations) {
      if (operation.call() instanceof DataCall.Erase erase) {
        erase.keys().forEach(key -> erasureMicrosByKey.merge(key, erase.timeMicros(), Math::max));
      }
    }
    for (Operation operation : operations) {
      switch (operation.call()) {
        case DataCall.Push push -> addRows(push.source(), push.rows());
        case DataCall.Replace load -> addRows(load.source(), load.rows());
        case DataCall.Correction change -> addRows(change.source(), List.of(change.row()));
        default -> {}
      }
    }
  }

  /** Returns an erased row that {@code bytes} hold, or null. */
  @Nullable RowWrite findRow(byte[] bytes) {
    for (int offset = 0; offset + Long.BYTES <= bytes.length; offset++) {
      RowWrite row =
          Character.digit(bytes[offset], 16) < 0
              ? null
              : rowsByLabelPrefix.get(LittleEndian.getLong(bytes, offset));
      if (row != null && containsLong(bytes, row.eventTimeMicros())) {
        return row;
      }
    }
    return null;
  }

  private void addRows(GenerationName source, List<RowWrite> rows) {
    for (RowWrite row : rows) {
      if (!row.deleted()
          && row.eventTimeMicros() <= erasureMicrosByKey.getOrDefault(row.key(), Long.MIN_VALUE)) {
        byte[] label = schema.computeLabel(source, row).getBytes(ISO_8859_1);
        if (label.length >= Long.BYTES) {
          rowsByLabelPrefix.put(LittleEndian.getLong(label, 0), row);
        }
      }
    }
  }

  private static boolean containsLong(byte[] bytes, long value) {
    return IntStream.rangeClosed(0, bytes.length - Long.BYTES)
        .anyMatch(offset -> LittleEndian.getLong(bytes, offset) == value);
  }
}
