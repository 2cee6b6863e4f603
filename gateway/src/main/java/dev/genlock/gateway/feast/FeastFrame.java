package dev.genlock.gateway.feast;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.SourceRowEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@code df} of a Feast write, which is a pandas DataFrame as JSON. A column is an array, or an
 * object with the index as its keys. NaN without quotes is pandas's missing value, and a number in
 * a timestamp column is Feast's seconds since the Unix epoch.
 */
final class FeastFrame {
  private static final String EVENT_TIME_COLUMN = "event_timestamp";
  private static final String CREATED_TIME_COLUMN = "created";

  /** Feast's encoding of NaT. */
  private static final Long MISSING_TIME = Long.MIN_VALUE;

  private final Map<String, List<?>> columns = new LinkedHashMap<>();
  private final int rowCount;

  FeastFrame(Map<String, Object> frame) {
    Set<?> index = null;
    for (Map.Entry<String, Object> column : frame.entrySet()) {
      if (column.getValue() instanceof List<?> values) {
        columns.put(column.getKey(), values);
      } else if (column.getValue() instanceof Map<?, ?> valuesByLabel
          && (index == null || index.equals(valuesByLabel.keySet()))) {
        index = index == null ? valuesByLabel.keySet() : index;
        columns.put(column.getKey(), index.stream().map(valuesByLabel::get).toList());
      } else {
        throw invalidArgument(
            "column %s of df is %s; expected an array, or an object with the keys of the other columns"
                .formatted(formatValue(column.getKey()), formatValue(column.getValue())));
      }
    }
    rowCount = FeastRead.countRows("df", columns);
  }

  int getRowCount() {
    return rowCount;
  }

  int getColumnCount() {
    return columns.size();
  }

  List<Map<String, @Nullable Object>> convertRows(SourceDefinition source) {
    renameColumn(source, EVENT_TIME_COLUMN, source.timestampField());
    renameColumn(source, CREATED_TIME_COLUMN, SourceRowEncoder.CREATED_TIME_FIELD);
    List<String> timeColumns =
        source.columns().stream()
            .filter(column -> column.type().getElementType() == ValueType.TIMESTAMP)
            .map(ColumnDefinition::name)
            .toList();
    List<Map<String, @Nullable Object>> rows = new ArrayList<>(rowCount);
    for (int index = 0; index < rowCount; index++) {
      Map<String, @Nullable Object> row = HashMap.newHashMap(columns.size());
      for (Map.Entry<String, List<?>> column : columns.entrySet()) {
        Object value = column.getValue().get(index);
        row.put(column.getKey(), value instanceof Double real && real.isNaN() ? null : value);
      }
      for (String name : timeColumns) {
        Object value = row.get(name);
        try {
          if (value != null) {
            row.put(
                name,
                MISSING_TIME.equals(value) ? null : EpochUnit.convertNumbers(EpochUnit.S, value));
          }
        } catch (GenlockException e) {
          throw e.withContext("rows[%d]: field %s".formatted(index, name));
        }
      }
      rows.add(row);
    }
    return rows;
  }

  /** Feast's clients use fixed names for the time columns. A field of the source keeps its name. */
  private void renameColumn(SourceDefinition source, String oldName, String newName) {
    boolean declared =
        source.timestampField().equals(oldName) || source.findColumnIndex(oldName) >= 0;
    if (!declared && columns.containsKey(oldName) && !columns.containsKey(newName)) {
      columns.put(newName, columns.remove(oldName));
    }
  }
}
