package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.congestion.ReplyBudget;
import dev.genlock.store.table.TableMemory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class ReadExecutorTest {
  private long nowNanos;
  private int replyStatus = -1;

  @Test
  void refusesAReadWhoseLeaseEndsBeforeItsRowsAreCopied() {
    assertThat(readWithPause(1_000)).isEqualTo(ReadFrames.STATUS_OK);
    assertThat(readWithPause(0)).isEqualTo(ErrorCode.LEASE_EXPIRED.getWireNumber());
  }

  /** Returns the status of a read that pauses until {@code remainingLeaseNanos} are left. */
  private int readWithPause(long remainingLeaseNanos) {
    nowNanos = 0;
    EventLoop loop =
        (EventLoop)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, _, _) -> nowNanos);
    try (TableMemory memory = new TableMemory()) {
      WarmupData data = new WarmupData(memory);
      ServingView view = data.createView(nowNanos);
      byte[] request = data.createRequest();
      ReadExecutor executor =
          new ReadExecutor(
              loop, memory, new ReplyBudget(loop), new ServingMetrics(new SimpleMeterRegistry()));
      ReadExecutor.ReplySink sink =
          (frame, offset, _) -> replyStatus = frame[offset + ReadFrames.REPLY_STATUS_OFFSET];
      executor.planner.planRequest(view, Principal.TRUSTED, sink, request, true);
      executor.execute(
          view, request, () -> nowNanos = view.getLease().deadlineNanos() - remainingLeaseNanos);
    }
    return replyStatus;
  }
}
