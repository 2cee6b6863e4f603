package dev.genlock.gateway.api;

import dev.genlock.core.definition.CanonicalForm;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** The first attempts of the latest row writes with an idempotency key. Thread-safe. */
final class WriteAttempts {
  static final int MAX_KEY_COUNT = 100_000;

  private record WriteKey(GenerationName source, String idempotencyKey) {}

  private record FirstAttempt(String bodyHash, long createdTimeMicros) {}

  private final Map<WriteKey, FirstAttempt> firstAttempts =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<WriteKey, FirstAttempt> eldest) {
              return size() > MAX_KEY_COUNT;
            }
          });

  /**
   * Returns the created time of the first attempt with {@code idempotencyKey}. A retry that reuses
   * it writes identical rows, and so cannot replace a later write that has the same event time.
   */
  long recordAttempt(
      GenerationName source, String idempotencyKey, String body, long createdTimeMicros) {
    String bodyHash = new CanonicalForm("genlock.rows.v1").add(body).computeHash();
    FirstAttempt first =
        firstAttempts.computeIfAbsent(
            new WriteKey(source, idempotencyKey),
            _ -> new FirstAttempt(bodyHash, createdTimeMicros));
    if (!first.bodyHash().equals(bodyHash)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "Idempotency-Key %s was already used with different rows"
              .formatted(GenlockException.formatValue(idempotencyKey)));
    }
    return first.createdTimeMicros();
  }
}
