package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * A sequence of JSON objects, as in JSON Lines, or an array of them. An omitted property is null,
 * as Spark writes it, so the columns are known only after the last object.
 */
record JsonFile(TextFile file, FieldMatcher matcher, FieldConverter converter) implements FilePart {
  private static final int MAX_TRACKED_NAME_COUNT = 10_000;
  private static final ObjectReader READER =
      JsonCodec.getDataReader()
          .with(JsonReadFeature.ALLOW_TRAILING_COMMA)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @Override
  public DataFile getPath() {
    return file.path();
  }

  @Override
  public Collection<String> readRows(RowConsumer consumer) {
    ObjectDecoder decoder = new ObjectDecoder();
    long lineNumber = 1;
    long objectCount = 0;
    boolean inArray = false;
    try (TextFile.RecordReader reader = file.openReader();
        JsonParser parser = READER.createParser(reader)) {
      for (JsonToken token; (token = parser.nextToken()) != null; reader.startRecord()) {
        lineNumber = parser.currentTokenLocation().getLineNr();
        if (token == (inArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY)) {
          inArray = !inArray;
        } else {
          objectCount++;
          consumer.acceptRow(decoder.decodeObject(readRecord(parser)));
        }
      }
    } catch (IOException e) {
      throw file.createReadError(e);
    } catch (JacksonIOException e) {
      throw file.createReadError(Objects.requireNonNull(e.getCause()));
    } catch (JacksonException e) {
      throw JsonCodec.translateException(e).withContext(file.path().toString());
    } catch (GenlockException e) {
      String object = inArray ? ", object " + objectCount : "";
      throw FilePart.locateError(e, file.path() + ", line " + lineNumber + object);
    }
    return decoder.fieldsByName.keySet();
  }

  /** Reports invalid JSON as an error of the record, so that its first line is named. */
  private static @Nullable Object readRecord(JsonParser parser) throws IOException {
    try {
      return READER.readValue(parser);
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw JsonCodec.translateException(e);
    }
  }

  /** The state of one pass through the file. */
  private final class ObjectDecoder {
    private final @Nullable Object[] values = new Object[matcher.getFields().size()];
    private final Map<String, Integer> fieldsByName = new LinkedHashMap<>();
    private final BitSet presentFields = new BitSet();
    private final Map<Integer, @Nullable Object> partitionValuesByField = new HashMap<>();

    @Nullable Object[] decodeObject(@Nullable Object json) {
      if (!(json instanceof Map<?, ?> object)) {
        throw invalidArgument(formatValue(json) + " is not a JSON object");
      }
      Arrays.fill(values, null);
      presentFields.clear();
      object.forEach((name, value) -> setProperty((String) name, value));
      PartitionValues partitions = matcher.getPartitions();
      for (int field : partitions.textsByField().keySet()) {
        if (!presentFields.get(field)) {
          values[field] =
              partitionValuesByField.computeIfAbsent(
                  field,
                  _ -> partitions.convertValue(field, matcher.getFields().get(field), converter));
        }
      }
      return values;
    }

    private void setProperty(String name, @Nullable Object value) {
      Integer field = fieldsByName.get(name);
      if (field == null) {
        field = matcher.findField(name);
        if (field >= 0 || fieldsByName.size() < MAX_TRACKED_NAME_COUNT) {
          fieldsByName.put(name, field);
        }
      }
      if (field < 0) {
        return;
      }
      presentFields.set(field);
      if (value == null) {
        return;
      }
      Field definition = matcher.getFields().get(field);
      if (values[field] != null) {
        throw invalidArgument(
            formatValue(name) + " and another property both match field " + definition.name());
      }
      values[field] = converter.convertValue(definition, value);
    }
  }
}
