package dev.genlock.gateway.api;

import static dev.genlock.gateway.api.WriteAttempts.MAX_KEY_COUNT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.genlock.core.definition.GenerationName;
import org.junit.jupiter.api.Test;

class WriteAttemptsTest {
  @Test
  void remembersExactlyTheLatestKeys() {
    WriteAttempts attempts = new WriteAttempts();
    GenerationName source = new GenerationName("stats", 1);
    for (int index = 0; index < 2 * MAX_KEY_COUNT; index++) {
      attempts.recordAttempt(source, "key" + index, "{}", index);
    }
    for (int index = MAX_KEY_COUNT; index < 2 * MAX_KEY_COUNT; index++) {
      assertEquals(index, attempts.recordAttempt(source, "key" + index, "{}", -1));
    }
    assertEquals(-1, attempts.recordAttempt(source, "key" + (MAX_KEY_COUNT - 1), "{}", -1));
  }
}
