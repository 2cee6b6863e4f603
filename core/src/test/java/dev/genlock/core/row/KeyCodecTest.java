package dev.genlock.core.row;

import static dev.genlock.core.definition.TestDefinitions.assertRejected;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCodecTest {
  private static final EntityDefinition USER =
      new EntityDefinition("user", "user_id", ValueType.INT64);
  private static final EntityDefinition CITY =
      new EntityDefinition("city", "city", ValueType.STRING);
  private static final EntityDefinition DISH =
      new EntityDefinition("dish", "dish", ValueType.STRING);
  private static final KeyCodec INT_CODEC = KeyCodec.of(List.of(USER));

  @Test
  void equalIntegersOfAnyJavaTypeGiveOneKey() {
    for (Object seven : List.of(7, 7L, 7.0, "7", " 007 ", new BigDecimal("7.00"))) {
      assertArrayEquals(KeyCodec.encodeInt64(7), INT_CODEC.encode(Map.of("user_id", seven)));
    }
    assertEquals(List.of(2147483648L), INT_CODEC.decode(INT_CODEC.encodeParts("2147483648"), 0, 8));
  }

  @Test
  void rejectsValuesThatAreNotExactIntegers() {
    for (Object value : List.of(1.9, "1.9", "", true, 1e18, "9223372036854775808", Double.NaN)) {
      assertRejected("key user_id: ", () -> INT_CODEC.encodeParts(value));
    }
    assertRejected("key user_id is missing", () -> INT_CODEC.encode(Map.of("id", 1)));
  }

  @Test
  void compositeKeysAreUnambiguousAndDecodable() {
    KeyCodec codec = KeyCodec.of(List.of(CITY, USER, DISH));
    byte[] key = codec.encodeParts("é", 1, "007");
    assertEquals("0200c3a90100000000000000303037", HexFormat.of().formatHex(key));
    assertEquals(List.of("é", 1L, "007"), codec.decode(key, 0, key.length));
    assertRejected("malformed key", () -> codec.validate(key, 0, 11));
  }

  @Test
  void keyWithoutEntitiesIsEmpty() {
    assertEquals(0, KeyCodec.of(List.of()).encode(Map.of()).length);
  }

  @Test
  void rejectsOversizedAndInvalidText() {
    KeyCodec codec = KeyCodec.of(List.of(CITY));
    assertEquals(1024, codec.encodeParts("x".repeat(1024)).length);
    assertRejected("the limit is 1024", () -> codec.encodeParts("x".repeat(1025)));
    assertRejected("surrogate", () -> codec.encodeParts("a" + (char) 0xD800));
  }

  @Test
  void hashMatchesGoldenValues() {
    byte[] text = KeyCodec.of(List.of(CITY)).encodeParts("--restaurant-00042!");
    assertEquals(0xE220A8397B1DCDAFL, KeyHash.compute(text, 0, 0));
    assertEquals(0x4F6D6A273422E220L, KeyHash.compute(KeyCodec.encodeInt64(7), 0, 8));
    assertEquals(0x4D7BDFACC612076CL, KeyHash.compute(text, 2, text.length - 2));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1000, 1L << 32})
  void hashSpreadsStridedKeysOverLowAndHighBits(long stride) {
    int[] counts = new int[128];
    for (long i = 0; i < 64_000; i++) {
      long hash = KeyHash.computeInt64(i * stride);
      counts[(int) (hash & 63)]++;
      counts[64 + (int) (hash >>> 58)]++;
    }
    assertTrue(Arrays.stream(counts).allMatch(count -> Math.abs(count - 1000) < 150));
  }
}
