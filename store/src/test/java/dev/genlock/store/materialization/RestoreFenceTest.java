package dev.genlock.store.materialization;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.store.materialization.row.Write;
import org.junit.jupiter.api.Test;

class RestoreFenceTest {
  @Test
  void rowOfAFinishedRestoreDoesNotUndoAReplace() {
    try (ShardFixture shard = new ShardFixture()) {

      shard.replace(900, new ShardFixture.Row(2, 900, 2.0));

      ShardFixture.Result result =
          shard.write(Write.Kind.RESTORE, 0, new ShardFixture.Row(1, 800, 1.0));

      assertThat(shard.read(1)).isNull();
      assertThat(result.failure.getCode()).isEqualTo(ErrorCode.WRITER_FENCED);
    }
  }
}
