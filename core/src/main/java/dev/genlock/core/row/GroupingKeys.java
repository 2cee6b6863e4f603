package dev.genlock.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The keys that a written event has in the groupings after the first. Thread-safe. */
public final class GroupingKeys {
  private final RowLayout layout;
  private final int firstKeyColumn;
  private final List<KeyCodec> codecs;
  private final List<String> keyFields;

  /** {@code source} is any source, or the first grouping of an event source. */
  public GroupingKeys(SourceDefinition source) {
    layout = RowLayout.of(source);
    firstKeyColumn = source.listDeclaredColumns().size();
    codecs =
        source.listGroupings().stream()
            .skip(1)
            .map(grouping -> KeyCodec.of(grouping.entities()))
            .toList();
    List<String> names = source.columns().stream().map(ColumnDefinition::name).toList();
    keyFields = names.subList(firstKeyColumn, names.size());
  }

  /**
   * Refuses a retraction with a null key. A null may stand for an omitted field, and the event
   * would then stay in that grouping.
   */
  public void checkRetraction(Function<String, @Nullable Object> getField) {
    checkRetraction(keyFields, getField);
  }

  /** Like {@link #checkRetraction(Function)}, for a reader of only {@code keyFields}. */
  public static void checkRetraction(
      List<String> keyFields, Function<String, @Nullable Object> getField) {
    for (String field : keyFields) {
      if (getField.apply(field) == null) {
        throw GenlockException.invalidArgument(
            ("field %1$s: it is null in a retraction, so the event would stay in that grouping; give the event's %1$s,"
                    + " or, if the event has none, a %1$s that no event has")
                .formatted(field));
      }
    }
  }

  /**
   * Refuses one event for the keys for which {@link EventFanOut} would refuse its whole block.
   *
   * @param eventKey its key in the first grouping
   */
  public void checkKeys(Function<String, @Nullable Object> getField, byte[] eventKey) {
    int idOffset = EventKey.getIdOffset(eventKey, 0, eventKey.length);
    int idLength = EventKey.getIdLength(eventKey, 0, eventKey.length);
    for (KeyCodec codec : codecs) {
      @Nullable Object[] parts = codec.getFields().stream().map(getField).toArray();
      if (!Arrays.asList(parts).contains(null)) {
        byte[] unused = EventKey.encode(codec.encodeParts(parts), 0, eventKey, idOffset, idLength);
      }
    }
  }

  /**
   * Returns {@code identity}, followed by the keys in {@code row}. Versions of an event with other
   * keys reach other copies, so a writer that drops tied rows must tell them apart.
   */
  public byte[] appendKeys(byte[] identity, RowBlockReader row) {
    if (firstKeyColumn == layout.getColumnCount()) {
      return identity;
    }
    StringBuilder text = new StringBuilder();
    for (int column = firstKeyColumn; column < layout.getColumnCount(); column++) {
      Object key = layout.getValue(row.getBuffer(), row.getRowOffset(), column);
      text.append(key == null ? "-" : key.toString().length() + ":" + key);
    }
    byte[] keys = text.toString().getBytes(UTF_8);
    byte[] result = Arrays.copyOf(identity, identity.length + keys.length);
    System.arraycopy(keys, 0, result, identity.length, keys.length);
    return result;
  }
}
