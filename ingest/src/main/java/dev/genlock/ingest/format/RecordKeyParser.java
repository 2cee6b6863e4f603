package dev.genlock.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.KeyCodec;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entity key that a delete's record key names. Not thread-safe.
 *
 * <p>A record key that names its fields is unambiguous. A bare value is not: the bytes {@code "a"}
 * are one string as text and another as JSON, and {@code 3} may be another column than the
 * entity's. The topic's rows decide, because each has both a record key and an entity key. One row
 * for which the two differ excludes that reading.
 */
public final class RecordKeyParser {
  private static final int TEXT_EXCLUDED = 1;
  private static final int STRUCTURED_EXCLUDED = 2;

  /** A row's string key is itself a JSON object with the key field. */
  private static final int OBJECT_IS_TEXT = 4;

  /** A row's record key names the key fields, but has the values of another entity. */
  private static final int NAMES_EXCLUDED = 8;

  /** A row has had a record key. */
  private static final int HAS_ROW = 16;

  /** Before that, a delete's key was read as text, as a bare JSON value, or alike as both. */
  private static final int ASSUMED_TEXT = 32;

  private static final int ASSUMED_STRUCTURED = 64;
  private static final int ASSUMED_EITHER = 128;

  /** A row's key has a part that is 0 or empty. It is shifted left by the index of that part. */
  private static final int ZERO_PART = 1 << 8;

  /** The entity key that a record key gives as JSON, or under its schema. */
  @SuppressWarnings("ArrayRecordComponent")
  private record StructuredKey(byte[] entityKey, boolean namesFields, boolean hasOtherField) {}

  private final KeyCodec codec;
  private final List<String> keyFields;
  private final @Nullable KeyFormat configuredFormat;
  private final boolean isChangeStream;
  private final PayloadParser payloadParser;
  private int observations;
  private boolean hasOtherField;

  public RecordKeyParser(
      String topic,
      KeyCodec codec,
      @Nullable KeyFormat configuredFormat,
      @Nullable Envelope envelope,
      @Nullable SchemaLookup registry) {
    this.codec = codec;
    keyFields = codec.getFields();
    this.configuredFormat =
        configuredFormat == null || keyFields.size() == 1 ? configuredFormat : KeyFormat.JSON;
    isChangeStream = envelope == Envelope.DEBEZIUM;
    payloadParser = new PayloadParser(topic + "-key", registry, new KeySelector(), isChangeStream);
  }

  /** Returns the bits of what the rows have shown, for {@link #setObservations} after a restart. */
  public int getObservations() {
    return observations;
  }

  public void setObservations(int savedObservations) {
    observations = savedObservations;
  }

  /**
   * Compares the two keys of a row. In a change stream they must be equal, because the database
   * reports the end of an entity's row only under its record key.
   *
   * @return false if this is the first row, and excludes the reading of an earlier delete's key
   */
  public boolean observeRow(byte @Nullable [] recordKey, byte[] entityKey) {
    int exclusions = recordKey == null ? 0 : findExclusions(recordKey, entityKey);
    if (isChangeStream) {
      if (recordKey == null || isForeign(observations | exclusions)) {
        throw createChangeKeyException();
      }
      observations |= findZeroParts(entityKey);
    }
    observations |= exclusions;
    if (recordKey == null || (observations & HAS_ROW) != 0) {
      return true;
    }
    observations |= HAS_ROW;
    return !(hasObservation(ASSUMED_TEXT) && hasObservation(TEXT_EXCLUDED))
        && !(hasObservation(ASSUMED_STRUCTURED) && hasObservation(STRUCTURED_EXCLUDED))
        && !(hasObservation(ASSUMED_EITHER) && hasForeignKeys());
  }

  /** Returns whether the rows' record keys are not all their entity keys, in one encoding. */
  public boolean hasForeignKeys() {
    return isForeign(observations);
  }

  /** Returns whether a part of {@code entityKey} is 0 or empty, unlike in every change's row. */
  public boolean hasUnseenZeroPart(byte[] entityKey) {
    return (findZeroParts(entityKey) & ~observations) != 0;
  }

  /** Returns the entity key of a delete, or throws {@link AmbiguousRecordException}. */
  public byte[] parseKey(byte[] recordKey) {
    StructuredKey structured =
        configuredFormat == KeyFormat.TEXT ? null : readStructuredKey(recordKey);
    if (structured != null
        && structured.namesFields()
        && !hasObservation(OBJECT_IS_TEXT | NAMES_EXCLUDED)) {
      if (isChangeStream && structured.hasOtherField()) {
        throw createChangeKeyException();
      }
      return structured.entityKey();
    }
    byte[] structuredKey =
        structured != null && isPossible(KeyFormat.JSON) ? structured.entityKey() : null;
    byte[] textKey = isPossible(KeyFormat.TEXT) ? readTextKey(recordKey) : null;
    if (structuredKey != null && textKey != null && !Arrays.equals(structuredKey, textKey)) {
      throw new AmbiguousRecordException(
          "the record key is one value of %s as text and another as JSON; set --key-format to text or json"
              .formatted(keyFields));
    } else if (structuredKey != null) {
      recordAssumption(textKey == null ? ASSUMED_STRUCTURED : ASSUMED_EITHER);
      return structuredKey;
    } else if (textKey != null) {
      recordAssumption(ASSUMED_TEXT);
      return textKey;
    }
    throw isChangeStream
        ? createChangeKeyException()
        : new AmbiguousRecordException(
            ("the record key of this delete is no value of %s, or the topic's rows have other record"
                    + " keys than that. Make the producer send such keys. To continue, skip this"
                    + " record, or set --key-format to text or json if its key is right")
                .formatted(keyFields));
  }

  private void recordAssumption(int bit) {
    observations |= (observations & HAS_ROW) == 0 ? bit : 0;
  }

  /** Returns the bits of the readings under which {@code recordKey} is not {@code entityKey}. */
  private int findExclusions(byte[] recordKey, byte[] entityKey) {
    boolean matchesText =
        (observations & TEXT_EXCLUDED) == 0 && Arrays.equals(entityKey, readTextKey(recordKey));
    boolean isObject = matchesText && new String(recordKey, UTF_8).stripLeading().startsWith("{");
    StructuredKey structured =
        (observations & STRUCTURED_EXCLUDED) == 0 || isObject ? readRowKey(recordKey) : null;
    boolean matchesStructured =
        structured != null && Arrays.equals(entityKey, structured.entityKey());
    return (matchesText ? 0 : TEXT_EXCLUDED)
        | (structured != null && matchesStructured && !structured.hasOtherField()
            ? 0
            : STRUCTURED_EXCLUDED)
        | (structured != null && structured.namesFields() && !matchesStructured
            ? NAMES_EXCLUDED
            : 0)
        | (isObject && structured != null ? OBJECT_IS_TEXT : 0);
  }

  /** A plain row needs no record key, so a key schema that is unusable stops only a delete. */
  private @Nullable StructuredKey readRowKey(byte[] recordKey) {
    try {
      return readStructuredKey(recordKey);
    } catch (SchemaRegistryException error) {
      if (isChangeStream || error.isRetryable()) {
        throw error;
      }
      return null;
    }
  }

  private boolean isForeign(int bits) {
    return ((bits & TEXT_EXCLUDED) != 0 || configuredFormat == KeyFormat.JSON)
        && ((bits & STRUCTURED_EXCLUDED) != 0 || configuredFormat == KeyFormat.TEXT);
  }

  private int findZeroParts(byte[] entityKey) {
    List<Object> parts = codec.decode(entityKey, 0, entityKey.length);
    int bits = 0;
    for (int index = 0; index < parts.size(); index++) {
      bits |= parts.get(index).equals(0L) || parts.get(index).equals("") ? ZERO_PART << index : 0;
    }
    return bits;
  }

  private boolean isPossible(KeyFormat format) {
    return configuredFormat == null
        ? !hasObservation(format == KeyFormat.TEXT ? TEXT_EXCLUDED : STRUCTURED_EXCLUDED)
        : configuredFormat == format;
  }

  private boolean hasObservation(int bits) {
    return configuredFormat == null && (observations & bits) != 0;
  }

  private byte @Nullable [] readTextKey(byte[] recordKey) {
    if (configuredFormat == null && payloadParser.hasSchema(recordKey)) {
      return null;
    }
    try {
      return codec.encodeParts(UTF_8.newDecoder().decode(ByteBuffer.wrap(recordKey)).toString());
    } catch (CharacterCodingException | GenlockException invalidKey) {
      return null;
    }
  }

  private @Nullable StructuredKey readStructuredKey(byte[] recordKey) {
    hasOtherField = false;
    try {
      Object key =
          ConnectJson.unwrapPayload(
              payloadParser.parsePayload(recordKey, payloadParser.findSchema(recordKey)));
      if (!(key instanceof Map<?, ?> object)) {
        return new StructuredKey(codec.encodeParts(key), false, false);
      }
      Map<String, @Nullable Object> fields = new HashMap<>();
      object.forEach(
          (name, value) ->
              fields.put(
                  String.valueOf(name),
                  value == null ? null : ConnectTypes.convertVariableScaleDecimal(value)));
      return new StructuredKey(codec.encode(fields), true, hasOtherField);
    } catch (GenlockException invalidKey) {
      return null;
    }
  }

  private AmbiguousRecordException createChangeKeyException() {
    return new AmbiguousRecordException(
        ("the record key is not exactly the source's key %s, so a delete could remove the wrong row."
                + " Set the connector's key.converter to a JSON, Avro or Protobuf converter. Unless"
                + " those columns are the primary key, name them in message.key.columns and run ALTER"
                + " TABLE ... REPLICA IDENTITY FULL. Then stream the table into a new topic")
            .formatted(keyFields));
  }

  /** Selects the key fields, also inside the payload of Kafka Connect's JSON. */
  private final class KeySelector implements FieldSelector {
    @Override
    public boolean isSelected(String name) {
      boolean isSelected = keyFields.contains(name) || name.equals(ConnectJson.PAYLOAD_FIELD);
      hasOtherField |= !isSelected;
      return isSelected;
    }

    @Override
    public @Nullable FieldSelector getNestedSelector(String name) {
      return switch (name) {
        case ConnectJson.PAYLOAD_FIELD -> this;
        case ConnectJson.SCHEMA_FIELD -> FieldSelector.ALL;
        default -> null;
      };
    }
  }
}
