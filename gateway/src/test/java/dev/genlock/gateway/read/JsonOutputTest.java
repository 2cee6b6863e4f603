package dev.genlock.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
  @Test
  void reservesMemoryBeforeItsBufferGrows() {
    AtomicLong reservedBytes = new AtomicLong();
    JsonOutput json = new JsonOutput(JsonOutput.Dialect.GENLOCK, 0, reservedBytes::addAndGet);
    for (int i = 0; i < 100; i++) {
      json.writeString("x".repeat(1000));
      assertThat(reservedBytes.get()).isBetween(2L * json.getSize(), 4L * json.getSize());
    }
  }

  @Test
  void numbersAndStringsParseBackExactlyAtEveryBufferBoundary() {
    Random random = new Random(7);
    for (int i = 0; i < 20_000; i++) {
      double real = Double.longBitsToDouble(random.nextLong());
      float single = Float.intBitsToFloat(random.nextInt());
      long integer = random.nextLong() >> random.nextInt(64);
      String text = "\"\\\n" + (char) random.nextInt(0x800) + "😀";
      JsonOutput json = new JsonOutput(JsonOutput.Dialect.GENLOCK, random.nextInt(100));

      json.writeValue(List.of(real, single, integer, text));

      String[] parsed = JsonCodec.read(json.toByteArray(), String[].class);
      assertEquals(real, Double.parseDouble(parsed[0]));
      assertEquals(single, Float.parseFloat(parsed[1]));
      assertEquals(integer, Long.parseLong(parsed[2]));
      assertEquals(text, parsed[3]);
    }
  }

  @Test
  void replyAboveTheSizeLimitIsRefused() {
    byte[] fragment = new byte[ReadLimits.MAX_REPLY_SIZE / 4];
    JsonOutput json = new JsonOutput(JsonOutput.Dialect.GENLOCK, ReadLimits.MAX_REPLY_SIZE);
    for (int i = 0; i < 4; i++) {
      json.writeFragment(fragment);
    }

    GenlockException failure = assertThrows(GenlockException.class, () -> json.writeSymbol(']'));
    assertEquals(ErrorCode.LIMIT_EXCEEDED, failure.getCode());
  }
}
