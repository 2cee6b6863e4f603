package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.transport.EventLoop;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the unfinished read calls, ends each once, and counts the outcomes. Loop only, except for
 * {@link #registerCall}.
 */
public final class ReadCompleter {
  private static final Logger LOG = LoggerFactory.getLogger(ReadCompleter.class);

  private final ClientContext context;
  private final EventLoop loop;
  private final Consumer<ReadCall> onFinished;
  private final int maxCallCount;
  private final GenlockException overloadError;
  private final AtomicInteger callCount = new AtomicInteger();
  private @Nullable GenlockException deadlineError;
  private @Nullable String deadlineCause;

  public final ReadReporter reporter;
  public long readCount;
  public long vectorCount;
  public long rowCount;
  public long staleRowCount;
  public final LongAdder failureCount = new LongAdder();

  ReadCompleter(
      ClientContext context, MetadataSubscription subscription, Consumer<ReadCall> onFinished) {
    this.context = context;
    this.loop = context.loop;
    this.onFinished = onFinished;
    reporter = new ReadReporter(context, subscription);
    maxCallCount = context.options.maxReadsInFlight();
    overloadError =
        new GenlockException(
            ErrorCode.OVERLOADED,
            "the client has too many reads in flight; maxReadsInFlight is " + maxCallCount);
  }

  /** Counts a new call, or throws OVERLOADED. */
  void registerCall() {
    if (callCount.incrementAndGet() > maxCallCount) {
      callCount.decrementAndGet();
      failureCount.increment();
      throw overloadError;
    }
  }

  void succeed(ReadCall call, byte[] rowStatuses, long nowNanos) {
    RoutePlan plan = call.getPlan();
    finish(call);
    readCount++;
    if (!call.isDiagnostic) {
      reporter
          .getRecorder(call.binding)
          .recordSuccess(call, plan, rowStatuses, nowNanos - call.startNanos);
      reporter.watches.recordSuccess(call, plan, rowStatuses, nowNanos);
    }
    vectorCount += call.vectorCount;
    rowCount += rowStatuses.length;
    for (byte status : rowStatuses) {
      staleRowCount += status == FeatureStatus.STALE.ordinal() ? 1 : 0;
    }
    try {
      if (call.claimCallback()) {
        call.onSuccess(plan, rowStatuses);
        reporter.logger.recordSuccess(call, plan, rowStatuses, nowNanos);
      }
    } catch (RuntimeException e) {
      LOG.error("a read callback failed", e);
    }
  }

  void failAtDeadline(ReadCall call) {
    String cause = call.routeRequestId != 0 ? "its route could not be resolved" : call.lastFailure;
    // In an outage every read ends here, and a new exception would cost more than a read.
    if (deadlineError == null || !Objects.equals(cause, deadlineCause)) {
      String message =
          "the read did not finish within " + Durations.format(context.options.readTimeout());
      deadlineCause = cause;
      deadlineError =
          cause == null
              ? new GenlockException(ErrorCode.TIMEOUT, message)
              : new GenlockException(ErrorCode.UNAVAILABLE, message + "; " + cause);
    }
    fail(call, deadlineError);
  }

  void fail(ReadCall call, GenlockException error) {
    if (call.phase != ReadCall.Phase.FINISHED) {
      finish(call);
      failureCount.increment();
      if (!call.isDiagnostic) {
        reporter.getRecorder(call.binding).recordFailure();
      }
      // Not inline: a callback that starts another read could recurse without bound.
      loop.execute(() -> call.reportFailure(error));
    }
  }

  private void finish(ReadCall call) {
    onFinished.accept(call);
    call.phase = ReadCall.Phase.FINISHED;
    call.endRound();
    callCount.decrementAndGet();
  }
}
