package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.state.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the read requests that all connections of one loop deliver in a pass, and answers them
 * together, so that the cache misses of different clients overlap. Replies are written at the end
 * of the pass in any case, so this delays none.
 */
final class ReadQueue {
  private static final int BUFFER_BYTES = 16 << 10;

  final ReadExecutor executor;

  private final EventLoop loop;
  private final Supplier<ServingView> currentView;
  private final Runnable endPass = this::endPass;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private final @Nullable ClientConnection[] senders =
      new ClientConnection[ReadPlanner.MAX_REQUEST_COUNT];
  private final int[] offsets = new int[senders.length + 1];
  private final int[] plannedRequests = new int[senders.length];
  private final PostponedReads postponedReads;
  private final HeldReads heldReads;
  private int requestCount;
  private long firstReceivedNanos;

  /** How often the queued requests have been in {@link #heldReads}. */
  private int holdCount;

  private boolean passEndScheduled;

  ReadQueue(
      EventLoop loop,
      ReadExecutor executor,
      DeferredReads deferredReads,
      Supplier<ServingView> currentView) {
    this.loop = loop;
    this.executor = executor;
    this.currentView = currentView;
    postponedReads =
        new PostponedReads(loop, executor.scanBudget, this::answerPostponed, this::refusePostponed);
    heldReads = new HeldReads(loop, deferredReads, this::answerHeldReads);
  }

  void add(ClientConnection sender, byte[] frame, int offset, int length) {
    makeRoom(length);
    if (requestCount == 0) {
      firstReceivedNanos = loop.getNanoTime();
    }
    enqueueRequest(sender, frame, offset, length);
    if (!passEndScheduled) {
      passEndScheduled = true;
      loop.execute(endPass);
    }
  }

  private void makeRoom(int length) {
    if (requestCount == senders.length || length > BUFFER_BYTES - offsets[requestCount]) {
      answerRequests(buffer);
    }
  }

  private void enqueueRequest(ClientConnection sender, byte[] frame, int offset, int length) {
    if (length > BUFFER_BYTES) {
      answerAlone(sender, frame, offset, length);
      return;
    }
    senders[requestCount++] = sender;
    System.arraycopy(frame, offset, buffer, offsets[requestCount - 1], length);
    offsets[requestCount] = offsets[requestCount - 1] + length;
  }

  private void endPass() {
    passEndScheduled = false;
    answerRequests(buffer);
  }

  private void answerRequests(byte[] frames) {
    ServingView view = currentView.get();
    try {
      executor.planner.prefetchRoutes(view, frames, offsets, requestCount);
      for (int next = 0; next < requestCount; ) {
        next = answerBatch(view, frames, next);
      }
    } finally {
      executor.planner.clear();
      Arrays.fill(senders, 0, requestCount, null);
      requestCount = 0;
      offsets[0] = 0;
      holdCount = 0;
    }
  }

  /** Answers as many requests from {@code first} as fill a batch, and returns the next one. */
  private int answerBatch(ServingView view, byte[] frames, int first) {
    ReadPlanner planner = executor.planner;
    int next = first;
    for (; next < requestCount && !planner.isFull(); next++) {
      ClientConnection sender = Objects.requireNonNull(senders[next]);
      int length = offsets[next + 1] - offsets[next];
      ReadPlanner.Plan plan =
          planner.addRequest(
              view, sender.principal, sender.directSink, frames, offsets[next], length);
      if (plan == ReadPlanner.Plan.PLANNED) {
        plannedRequests[planner.requestCount - 1] = next;
      } else {
        sender.deferOrRefuse(view, plan, frames, offsets[next], length);
      }
    }
    planner.prefetchTables();
    executor.execute(
        view,
        frames,
        firstReceivedNanos,
        () -> checkPendingKeys(view, frames),
        planned -> postponeRequest(frames, plannedRequests[planned]));
    return next;
  }

  private void postponeRequest(byte[] frames, int index) {
    postponedReads.addRead(
        new PostponedReads.Read(
            Objects.requireNonNull(senders[index]),
            Arrays.copyOfRange(frames, offsets[index], offsets[index + 1]),
            firstReceivedNanos));
  }

  private void answerPostponed(PostponedReads.Read read) {
    answerRequests(buffer);
    firstReceivedNanos = read.receivedNanos();
    answerAlone(read.sender(), read.request(), 0, read.request().length);
  }

  private void refusePostponed(PostponedReads.Read read) {
    executor.sendScanRefusal(
        currentView.get(),
        ReadExecutor.getRequestId(read.request(), 0),
        ErrorCode.OVERLOADED,
        read.sender().directSink);
  }

  /** Only reads that arrived together share a batch, so each reply has its own service time. */
  private void answerHeldReads(List<HeldReads.Read> reads) {
    for (HeldReads.Read read : reads) {
      if (read.receivedNanos() != firstReceivedNanos || read.holdCount() != holdCount) {
        answerRequests(buffer);
      }
      makeRoom(read.request().length);
      firstReceivedNanos = read.receivedNanos();
      holdCount = read.holdCount();
      enqueueRequest(read.sender(), read.request(), 0, read.request().length);
    }
    answerRequests(buffer);
  }

  /** The queue must be empty. */
  private void answerAlone(ClientConnection sender, byte[] frame, int offset, int length) {
    senders[requestCount++] = sender;
    offsets[0] = offset;
    offsets[1] = offset + length;
    answerRequests(frame);
  }

  private void checkPendingKeys(ServingView view, byte[] frames) {
    ReadPlanner planner = executor.planner;
    for (int i = 0; i < planner.requestCount; i++) {
      ReadPlanner.Plan plan = planner.checkRequest(i, _ -> false);
      int index = plannedRequests[i];
      if (plan != ReadPlanner.Plan.PLANNED
          && !(plan == ReadPlanner.Plan.BLOCKED && tryHoldRequest(frames, index))) {
        Objects.requireNonNull(senders[index])
            .deferOrRefuse(view, plan, frames, offsets[index], offsets[index + 1] - offsets[index]);
      }
    }
  }

  private boolean tryHoldRequest(byte[] frames, int index) {
    List<ShardState> blockedShards = executor.planner.getBlockedShards();
    return HeldReads.mayHold(blockedShards, holdCount)
        && heldReads.tryAddRead(
            new HeldReads.Read(
                Objects.requireNonNull(senders[index]),
                Arrays.copyOfRange(frames, offsets[index], offsets[index + 1]),
                firstReceivedNanos,
                holdCount + 1,
                new ArrayList<>(blockedShards)));
  }
}
