package dev.genlock.registry.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.CommandExecutor;
import dev.genlock.registry.state.CommandExecutor.Outcome;
import dev.genlock.registry.state.RegistryState;
import dev.genlock.registry.state.ReplicatedState;
import dev.genlock.registry.state.Transaction;
import dev.genlock.registry.state.TransactionPart;
import dev.genlock.registry.state.WorkingState;
import dev.genlock.registry.time.ClusterClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the leader's commands on the committed state, and logs their outcome as a {@link
 * Transaction}. One transaction is in flight, and the commands that arrive meanwhile share the
 * next. A refusal is also reported only after the commit, which proves that the state was current.
 *
 * <p>Execution and encoding run on {@code worker}, so the loop grants leases however long they
 * take.
 */
final class TransactionQueue {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionQueue.class);
  private static final long QUEUE_TIMEOUT_NANOS = 5_000_000_000L;

  /** A transaction takes no further command after this time, because the earlier ones wait. */
  private static final long MAX_EXECUTION_NANOS = 10_000_000L;

  private static final int MAX_APPEND_ATTEMPT_COUNT = 5;

  private record Submission(
      Command command,
      long submittedNanos,
      Consumer<byte[]> onApplied,
      Consumer<GenlockException> onFailure) {}

  /** The transaction in flight, which only the loop uses. */
  private static final class Batch {
    final long id;
    final ReplicatedState base;
    final List<Submission> submissions;
    List<Outcome> outcomes = List.of();
    byte[] bytes = {};
    Transaction.@Nullable Result result;
    int partIndex;

    Batch(long id, ReplicatedState base, List<Submission> submissions) {
      this.id = id;
      this.base = base;
      this.submissions = submissions;
    }
  }

  private final EventLoop loop;
  private final Executor worker;
  private final RegistryState state;
  private final ClusterClock clock;
  private final Proposer proposer;
  private final int maxPartBytes;
  private final ArrayDeque<Submission> queue = new ArrayDeque<>();
  private @Nullable Batch inFlight;

  TransactionQueue(
      EventLoop loop,
      Executor worker,
      RegistryState state,
      ClusterClock clock,
      Proposer proposer,
      int maxPartBytes) {
    this.loop = loop;
    this.worker = worker;
    this.state = state;
    this.clock = clock;
    this.proposer = proposer;
    this.maxPartBytes = maxPartBytes;
  }

  /** Runs exactly one of the callbacks, never inline. The command takes effect at most once. */
  void submit(Command command, Consumer<byte[]> onApplied, Consumer<GenlockException> onFailure) {
    queue.addLast(new Submission(command, loop.getNanoTime(), onApplied, onFailure));
    if (queue.size() == 1 && inFlight == null) {
      loop.execute(this::startTransaction);
    }
  }

  /** Fails the commands that have waited too long, and starts those that waited for the clock. */
  void runTick() {
    while (!queue.isEmpty()
        && loop.getNanoTime() - queue.getFirst().submittedNanos > QUEUE_TIMEOUT_NANOS) {
      queue.removeFirst().onFailure.accept(Proposer.createCommitFailure());
    }
    startTransaction();
  }

  /** Returns the result of the transaction of {@code part}, if it is the one in flight. */
  Transaction.@Nullable Result findResult(@Nullable TransactionPart part) {
    return inFlight != null && part != null && part.transactionId() == inFlight.id
        ? inFlight.result
        : null;
  }

  /**
   * Continues after the state has applied or ignored {@code part}, which may be any node's.
   *
   * @param committed whether the part has committed its transaction
   */
  void onPartApplied(TransactionPart part, boolean committed) {
    Batch batch = inFlight;
    if (batch == null) {
      return;
    }
    if (state.getCurrent().sequence() != batch.base.sequence()) {
      endTransaction();
      if (committed && part.transactionId() == batch.id) {
        reportOutcomes(batch);
      } else {
        // The base is gone, so no node can ever apply the batch.
        batch.submissions.reversed().forEach(queue::addFirst);
      }
    } else if (state.countPendingParts(batch.id) > batch.partIndex) {
      batch.partIndex++;
      appendPart(batch, 1);
    }
  }

  /** Fails every command, so that callers can retry at the next leader. */
  void failAll() {
    List<Submission> waiting = List.copyOf(queue);
    queue.clear();
    failTransaction();
    waiting.forEach(submission -> submission.onFailure.accept(Proposer.createCommitFailure()));
  }

  /** Reports that the outcome of the transaction in flight is unknown. */
  void failTransaction() {
    if (inFlight != null) {
      failBatch(inFlight, Proposer.createCommitFailure());
    }
  }

  private void startTransaction() {
    if (inFlight != null || queue.isEmpty() || !clock.confirmTime()) {
      return;
    }
    Batch batch =
        new Batch(loop.getRandom().nextLong(), state.getCurrent(), new ArrayList<>(queue));
    queue.clear();
    inFlight = batch;
    List<Command> commands = batch.submissions.stream().map(Submission::command).toList();
    long timeMicros = clock.getTimeMicros();
    worker.execute(
        () -> {
          try {
            prepareTransaction(batch, commands, timeMicros);
          } catch (RuntimeException | Error e) {
            // The batch would stay in flight forever. An exception on the loop stops the node.
            loop.execute(
                () -> {
                  throw e;
                });
          }
        });
  }

  /**
   * Executes one or more of {@code commands} and encodes their changes, on the worker. The result
   * comes from the encoded bytes, so the leader gets the same state as its followers, and logs
   * nothing that they cannot apply.
   */
  private void prepareTransaction(Batch batch, List<Command> commands, long timeMicros) {
    WorkingState next = new WorkingState(batch.base);
    List<Outcome> outcomes = executeCommands(commands, next, timeMicros);
    try {
      List<ImageDelta> deltas =
          outcomes.stream().map(Outcome::delta).filter(Objects::nonNull).toList();
      byte[] bytes = Transaction.compute(batch.base, next.getCurrent(), deltas).encode();
      Transaction.Result result = Transaction.decode(bytes).applyTo(batch.base);
      loop.execute(
          () -> {
            recordOutcomes(batch, outcomes);
            batch.bytes = bytes;
            batch.result = result;
            appendPart(batch, 1);
          });
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      LOG.error("Cannot encode a transaction at epoch {}", batch.base.image().epoch(), e);
      GenlockException failure =
          new GenlockException(ErrorCode.INTERNAL, "cannot encode the change: " + e, e);
      loop.execute(
          () -> {
            recordOutcomes(batch, outcomes);
            failBatch(batch, failure);
          });
    }
  }

  /** Returns the outcomes of a prefix of {@code commands}, whose changes are in {@code next}. */
  private List<Outcome> executeCommands(
      List<Command> commands, WorkingState next, long timeMicros) {
    long startNanos = loop.getNanoTime();
    List<Outcome> outcomes = new ArrayList<>();
    do {
      outcomes.add(CommandExecutor.executeCommand(commands.get(outcomes.size()), next, timeMicros));
    } while (outcomes.size() < commands.size()
        && loop.getNanoTime() - startNanos < MAX_EXECUTION_NANOS);
    return outcomes;
  }

  /** Queues the commands without an outcome again, unless the batch has ended with all of them. */
  private void recordOutcomes(Batch batch, List<Outcome> outcomes) {
    if (inFlight == batch) {
      batch.outcomes = outcomes;
      while (batch.submissions.size() > outcomes.size()) {
        queue.addFirst(batch.submissions.removeLast());
      }
    }
  }

  /**
   * Appends the current part of {@code batch}, and retries until {@code attemptCount} reaches
   * {@link #MAX_APPEND_ATTEMPT_COUNT}. A retry is safe, because a duplicate part is ignored.
   */
  private void appendPart(Batch batch, int attemptCount) {
    if (inFlight != batch) {
      return;
    }
    int index = batch.partIndex;
    int start = index * maxPartBytes;
    int end = start + Math.min(maxPartBytes, batch.bytes.length - start);
    Runnable retry =
        () -> {
          if (batch.partIndex == index && attemptCount < MAX_APPEND_ATTEMPT_COUNT) {
            appendPart(batch, attemptCount + 1);
          } else if (batch.partIndex == index) {
            failBatch(batch, Proposer.createCommitFailure());
          }
        };
    proposer.appendPart(
        new TransactionPart(
            batch.base.sequence(),
            batch.id,
            index,
            end == batch.bytes.length,
            Arrays.copyOfRange(batch.bytes, start, end)),
        // Another transaction's first part has replaced the earlier parts of this one.
        () -> {
          if (batch.partIndex == index) {
            failBatch(batch, Proposer.createCommitFailure());
          }
        },
        retry);
  }

  private static void reportOutcomes(Batch batch) {
    for (int index = 0; index < batch.submissions.size(); index++) {
      Outcome outcome = batch.outcomes.get(index);
      GenlockException failure = outcome.failure();
      if (failure == null) {
        batch.submissions.get(index).onApplied.accept(outcome.reply());
      } else {
        batch.submissions.get(index).onFailure.accept(failure);
      }
    }
  }

  private void failBatch(Batch batch, GenlockException failure) {
    if (inFlight == batch) {
      endTransaction();
      batch.submissions.forEach(submission -> submission.onFailure.accept(failure));
    }
  }

  private void endTransaction() {
    inFlight = null;
    loop.execute(this::startTransaction);
  }
}
