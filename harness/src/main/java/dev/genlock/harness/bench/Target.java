package dev.genlock.harness.bench;

import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A system under test that holds a workload's rows. Closing it closes its clients. */
public interface Target extends AutoCloseable {
  /** Opens one client instance on {@code loop}, which reads {@code deployments}. */
  CompletableFuture<ReadClient> openReadClient(
      EventLoop loop, int clientIndex, List<WorkloadDeployment> deployments);

  CompletableFuture<WriteClient> openWriteClient(EventLoop loop);

  /** Opens a client whose function writes events, on {@code loop}. */
  default CompletableFuture<Function<List<EventWorkload.Event>, CompletableFuture<?>>>
      openEventClient(EventLoop loop) {
    throw GenlockException.invalidArgument(
        "a peer has no aggregates; use a workload without events");
  }

  /** Returns whether a read must see every write that was acknowledged before it began. */
  boolean promisesReadAfterWrite();

  /** Returns the read messages that all clients have sent. Thread-safe. */
  long getReadMessageCount();

  @Override
  void close();

  /** Called only on its loop, where it also completes its calls. */
  interface ReadClient {
    /** Reads the keys of {@code call}, and ends with its {@code onSuccess} or {@code onFailure}. */
    void read(CheckedRead call);
  }

  /** Called only on its loop. */
  interface WriteClient {
    /** Writes the oracle's row for each key and event time to the source of {@code view}. */
    CompletableFuture<Void> write(WorkloadView view, long[] keys, long[] eventTimesMicros);
  }
}
