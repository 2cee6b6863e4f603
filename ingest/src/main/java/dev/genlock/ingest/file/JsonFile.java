package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A JSON Lines file, or one array of objects. DuckDB splits it into objects and infers no schema.
 * An omitted property is null, as Spark writes it, but a required one must occur in some object.
 */
final class JsonFile implements FilePart {
  private static final int MAX_TRACKED_NAME_COUNT = 10_000;

  private final DuckDatabase database;
  private final TextFile file;
  private final FieldMatcher matcher;
  private final String fileArguments;
  private final boolean isArray;

  JsonFile(DuckDatabase database, TextFile file, FieldMatcher matcher) {
    this.database = database;
    this.file = file;
    this.matcher = matcher;
    fileArguments = file.prepareArguments(database);
    isArray = file.readStart().stripLeading().startsWith("[");
  }

  @Override
  public Set<String> readRows(RowConsumer consumer) {
    ObjectDecoder decoder = new ObjectDecoder();
    String query =
        "SELECT json::VARCHAR FROM read_json_objects(%s, format = '%s', maximum_object_size = %d)"
            .formatted(
                fileArguments, isArray ? "array" : "newline_delimited", DataFiles.MAX_RECORD_BYTES);
    try {
      database.runQuery(query, row -> consumer.acceptRow(decoder.decodeObject(row.getString(1))));
    } catch (SQLException e) {
      // DuckDB's own line numbers are off by one.
      long lineNumber = isArray ? -1 : file.findLine(JsonFile::isMalformed);
      throw lineNumber < 0
          ? DuckDatabase.createFileError(file.path(), e)
          : invalidArgument(
              "%s, line %d: invalid JSON; expected one object on each line"
                  .formatted(file.path(), lineNumber));
    } catch (GenlockException e) {
      throw DataFiles.isInputError(e) ? e.withContext(describeRecord(decoder.recordCount)) : e;
    }
    if (decoder.recordCount > 0) {
      matcher.checkRequiredFields(
          file.path(), decoder.seenFields::get, decoder.fieldsByName.keySet());
    }
    return matcher.listUnmatchedColumns(decoder.fieldsByName.keySet());
  }

  private static boolean isMalformed(String line) {
    try {
      FieldValues.JSON.readTree(line.replace("\uFEFF", ""));
      return false;
    } catch (JacksonException e) {
      return true;
    }
  }

  private String describeRecord(long recordNumber) {
    if (isArray) {
      return file.path() + ", object " + recordNumber;
    }
    long[] remaining = {recordNumber};
    return file.path() + ", line " + file.findLine(line -> !line.isBlank() && --remaining[0] == 0);
  }

  /** The state of one pass through the file. */
  private final class ObjectDecoder {
    private final @Nullable Object[] values = new Object[matcher.getFields().size()];
    private final Map<String, Integer> fieldsByName = new LinkedHashMap<>();
    private final BitSet seenFields = new BitSet();
    private long recordCount;

    @Nullable Object[] decodeObject(@Nullable String text) {
      recordCount++;
      if (!(parseJson(String.valueOf(text)) instanceof Map<?, ?> object)) {
        throw invalidArgument(formatValue(text) + " is not a JSON object");
      }
      Arrays.fill(values, null);
      object.forEach((name, value) -> setProperty((String) name, value));
      return values;
    }

    private void setProperty(String name, @Nullable Object value) {
      int field =
          fieldsByName.size() < MAX_TRACKED_NAME_COUNT
              ? fieldsByName.computeIfAbsent(name, matcher::findField)
              : matcher.findField(name);
      if (field < 0) {
        return;
      }
      Field definition = matcher.getFields().get(field);
      if (values[field] != null) {
        throw invalidArgument(
            formatValue(name) + " and another property both match field " + definition.name());
      }
      seenFields.set(field);
      values[field] = FieldValues.convertValue(definition, value);
    }

    private static @Nullable Object parseJson(String text) {
      try {
        return FieldValues.JSON.readValue(text, Object.class);
      } catch (JacksonException e) {
        throw invalidArgument("invalid JSON: " + e.getOriginalMessage());
      }
    }
  }
}
