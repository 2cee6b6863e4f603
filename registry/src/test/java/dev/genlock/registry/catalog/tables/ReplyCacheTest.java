package dev.genlock.registry.catalog.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.registry.catalog.state.SavedReply;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplyCacheTest {
  @Test
  void keysOutlastTheLargeRepliesOfLaterChanges() {
    ReplyCache cache = addReply(ReplyCache.EMPTY, "small", new byte[300]);
    byte[] largeReply = new byte[1 << 20];
    for (int index = 0; index < 40; index++) {
      cache = addReply(cache, "large-" + index, largeReply);
    }
    ReplyCache full = cache;

    assertThat(full.byteCount()).isLessThanOrEqualTo(16 << 20);
    assertThat(full.findReply("small", "hash")).hasSize(300);
    assertThat(full.findReply("large-39", "hash")).isSameAs(largeReply);
    assertThatThrownBy(() -> full.findReply("large-0", "hash")).hasMessageContaining("took effect");
  }

  @Test
  void keysOutlastTheRepliesOfManySmallChangesForADay() {
    ReplyCache cache = ReplyCache.EMPTY;
    byte[] reply = new byte[1000];
    for (int index = 0; index < 50_000; index++) {
      cache = addReply(cache, "key-" + index, reply);
    }
    ReplyCache restored = ReplyCache.EMPTY.withEntries(cache.getEntries());

    assertThat(cache.byteCount()).isLessThanOrEqualTo(16 << 20).isEqualTo(restored.byteCount());
    assertThat(restored.findReply("key-40000", "hash")).isSameAs(reply);
    assertThat(restored.findReply("unused", "hash")).isNull();
    for (int index = 0; index < 5000; index++) {
      String key = "key-" + index;
      assertThatThrownBy(() -> restored.findReply(key, "hash"))
          .hasMessageContaining("no longer stored");
    }
    long nextDayMicros = TimeUnit.HOURS.toMicros(25);
    assertThat(
            restored
                .withEntries(
                    List.of(new SavedReply("new", "hash", nextDayMicros, reply, null, false)))
                .findReply("key-0", "hash"))
        .isNull();
  }

  @Test
  void oldestPackedKeysMakeRoomForNewReplies() {
    ReplyCache cache = ReplyCache.EMPTY;
    for (int index = 0; index < 10; index++) {
      byte[] hashes = new byte[1 << 20];
      cache = addReply(cache, PackedKeys.KEY_PREFIX + index, hashes);
    }
    for (int index = 0; index < 8000; index++) {
      cache = addReply(cache, "key-" + index, new byte[1000]);
    }

    assertThat(cache.byteCount()).isLessThanOrEqualTo(16 << 20);
    assertThat(List.of(0, 9))
        .map(index -> PackedKeys.KEY_PREFIX + index)
        .map(cache::containsKey)
        .containsExactly(false, true);
    assertThat(cache.findReply("key-7999", "hash")).hasSize(1000);
  }

  @Test
  void keyOfAPackIsRefused() {
    assertThatThrownBy(() -> ReplyCache.EMPTY.findReply(PackedKeys.KEY_PREFIX + "1", "hash"))
        .hasMessageContaining("invalid idempotency key");
  }

  private static ReplyCache addReply(ReplyCache cache, String key, byte[] reply) {
    return cache.withEntries(List.of(new SavedReply(key, "hash", 0, reply, null, false)));
  }
}
