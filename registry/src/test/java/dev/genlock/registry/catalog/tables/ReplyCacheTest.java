package dev.genlock.registry.catalog.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.registry.catalog.state.SavedReply;
import java.util.List;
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

  private static ReplyCache addReply(ReplyCache cache, String key, byte[] reply) {
    return cache.withEntries(List.of(new SavedReply(key, "hash", 0, reply, null, false)));
  }
}
