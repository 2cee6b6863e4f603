package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.control.GenerationComparison;
import org.junit.jupiter.api.Test;

/** A comparison request shows a backlog that began and ended since the previous request. */
class BacklogTokenTest extends DataVersionFixture {
  @Test
  void onlyASessionThatMayWriteABacklogChangesTheToken() {
    apply(formatSource("initial_load: none, max_lag: never"));
    push(1);
    apply(formatSource("initial_load: required, max_lag: never, revision: v2"));
    replace(2, getNow());
    advanceTime(MINUTE);
    assertThat(getNewerRequest().backlogToken()).isZero();

    long token = call(new OpenWriter("stats", 2, "job")).token();
    call(ContinuityFixture.createCheckpoint(2, "job", token, 40L, null));
    assertThat(getNewerRequest().receivesHistory()).isFalse();
    assertThat(getNewerRequest().backlogToken()).isEqualTo(token);

    call(new CloseWriter("stats", 2, "job", token));
    call(new OpenWriter("stats", 2, "job"));
    assertThat(getNewerRequest().backlogToken()).isEqualTo(token);
  }

  private GenerationComparison getNewerRequest() {
    getStatus();
    return host.lastStatusRequest.generations().getLast();
  }
}
