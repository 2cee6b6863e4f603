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
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReadExecutorTest {
  private long nowNanos;
  private int replyStatus = -1;

  @Test
  void refusesAReadWhoseLeaseEndsBeforeItsRowsAreCopied() {
    assertThat(readWithPause(1_000)).isEqualTo(ReadFrames.STATUS_OK);
    assertThat(readWithPause(0)).isEqualTo(ErrorCode.LEASE_EXPIRED.getWireNumber());
  }

  @Test
  void refusesAReadWhoseNodeLeavesAShardBeforeItsRowsAreCopied() {
    assertThat(
            readWithInterruption(
                view -> view.replaceWith(view.withLease(view.getLease()), _ -> {})))
        .isEqualTo(ReadFrames.STATUS_OK);
    assertThat(
            readWithInterruption(
                view ->
                    view.withLease(view.getLease())
                        .replaceWith(new ServingView(view.getLease()), _ -> {})))
        .isEqualTo(ErrorCode.NOT_READER.getWireNumber());
  }

  /** Returns the status of a read that pauses until {@code remainingLeaseNanos} are left. */
  private int readWithPause(long remainingLeaseNanos) {
    return readWithInterruption(
        view -> nowNanos = view.getLease().deadlineNanos() - remainingLeaseNanos);
  }

  private int readWithInterruption(Consumer<ServingView> interruption) {
    nowNanos = 0;
    EventLoop loop =
        (EventLoop)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, _) -> method.getName().equals("getSuspendedNanos") ? 0 : nowNanos);
    try (TableMemory memory = new TableMemory()) {
      WarmupData data = new WarmupData(memory);
      ServingView view = data.createView(nowNanos);
      byte[] request = data.createRequest();
      ReadExecutor executor =
          new ReadExecutor(
              loop, memory, new ReplyBudget(loop), new ServingMetrics(new SimpleMeterRegistry()));
      ReadExecutor.ReplySink sink =
          (frame, offset, _) -> replyStatus = frame[offset + ReadFrames.REPLY_STATUS_OFFSET];
      executor.planner.addWaitingRequest(view, Principal.TRUSTED, sink, request);
      executor.planner.checkRequest(0, _ -> false);
      executor.execute(view, request, 0, () -> interruption.accept(view), null);
    }
    return replyStatus;
  }
}
