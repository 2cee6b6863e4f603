package dev.genlock.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventKeyTest {
  private static final byte[] ENTITY_KEY = KeyCodec.encodeInt64(7);

  @Test
  void hasTheShardOfItsEntityKeyAndAHashOfItsOwn() {
    byte[] key = EventKey.encode(ENTITY_KEY, 1000, "é");
    long hash = KeyHash.compute(key, 0, key.length);

    assertThat(hash >>> Integer.SIZE).isEqualTo(KeyHash.computeInt64(7) >>> Integer.SIZE);
    assertThat(hash).isNotEqualTo(KeyHash.computeInt64(7));
    assertThat(EventKey.decodeId(ValueType.STRING, key, 0, key.length)).isEqualTo("é");
    assertThat(EventKey.getTimeMicros(key, 0, key.length)).isEqualTo(1000);
  }

  @Test
  void bytesOfIntegerIdsHaveTheOrderOfTheNumbers() {
    List<Long> ids = List.of(Long.MIN_VALUE, -256L, -1L, 0L, 255L, 256L, Long.MAX_VALUE);

    assertThat(ids)
        .isSortedAccordingTo(
            Comparator.comparing(
                id -> EventKey.encode(ENTITY_KEY, 0, id), Arrays::compareUnsigned));
  }

  @Test
  void refusesALongIdAndAnEntityKeyThatLooksLikeAnEventKey() {
    byte[] eventKey = EventKey.encode(new byte[0], 1, "");
    KeyCodec pair =
        KeyCodec.of(
            List.of(
                new EntityDefinition("a", "a", ValueType.INT64),
                new EntityDefinition("b", "b", ValueType.INT64)));

    assertThatThrownBy(() -> pair.encodeParts(1L, LittleEndian.getLong(eventKey, Long.BYTES)))
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> EventKey.encode(ENTITY_KEY, 0, "x".repeat(256)))
        .hasMessageContaining("the event id has 256 bytes");
  }
}
