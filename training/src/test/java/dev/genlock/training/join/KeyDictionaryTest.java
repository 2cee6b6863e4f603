package dev.genlock.training.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyDictionaryTest {
  @Test
  void idsEqualThoseOfAHashMap() {
    Random random = new Random(1);
    for (int maxKeyCount = 0; maxKeyCount < 200; maxKeyCount++) {
      KeyDictionary dictionary = new KeyDictionary(maxKeyCount);
      Map<ByteBuffer, Integer> expectedIds = new HashMap<>();
      for (int step = 0; step < 400; step++) {
        byte[] key = new byte[maxKeyCount % 2 == 0 ? Long.BYTES : random.nextInt(7, 10)];
        key[random.nextInt(key.length)] = (byte) random.nextInt(32);
        assertThat(dictionary.findId(key))
            .isEqualTo(expectedIds.getOrDefault(ByteBuffer.wrap(key), KeyDictionary.ABSENT));
        int[] ids = new int[1];
        dictionary.findIds(new byte[][] {key}, 1, ids);
        assertThat(ids).containsExactly(dictionary.findId(key));
        if (expectedIds.size() < maxKeyCount) {
          expectedIds.putIfAbsent(ByteBuffer.wrap(key), expectedIds.size());
          assertThat(dictionary.addKey(key)).isEqualTo(expectedIds.get(ByteBuffer.wrap(key)));
        }
      }
    }
  }

  @Test
  void keyDiffersFromTheKeyThatEqualsItsHash() {
    byte[] shortKey = {1, 2, 3};
    byte[] hashKey = new byte[Long.BYTES];
    LittleEndian.putLong(hashKey, 0, KeyHash.compute(shortKey, 0, shortKey.length));
    for (byte[][] keys : new byte[][][] {{shortKey, hashKey}, {hashKey, shortKey}}) {
      KeyDictionary dictionary = new KeyDictionary(2);
      assertThat(dictionary.addKey(keys[0])).isZero();
      assertThat(dictionary.findId(keys[1])).isEqualTo(KeyDictionary.ABSENT);
      assertThat(dictionary.addKey(keys[1])).isOne();
    }
  }
}
