package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.materialization.row.Write;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SessionFenceTest {
  @AutoClose private final ShardFixture shard = new ShardFixture();

  private void issueToken(long token) {
    shard.changeImage(
        editor ->
            editor.sources.put(
                editor.sources.find(SOURCE_ID).withWriterTokens(Map.of("task", token))));
  }

  private ShardFixture.Result submitRow(long key, long token) {
    byte[] block = shard.encodeRows(SOURCE_ID, new ShardFixture.Row(key, 10, 1.0));
    return shard.submit(Write.Kind.MERGE, 0, block, new ClientRequest.Writer("task", token));
  }

  @Test
  void queuedWriteOfAReplacedSessionIsFenced() {
    issueToken(1);
    ShardFixture.Result replaced = submitRow(1, 1);
    issueToken(2);
    submitRow(2, 2);

    shard.runUntilIdle();

    assertThat(replaced.failure.getCode()).isEqualTo(ErrorCode.WRITER_FENCED);
    assertThat(shard.read(1)).isNull();
    assertThat(shard.read(2)).isNotNull();
  }
}
