package dev.genlock.harness.scenario;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A participant in a scenario. Its methods run on its caller's loop. */
interface Actor {
  /** Makes random calls until {@code stopped} is true, and completes when none is in flight. */
  CompletableFuture<Void> run(BooleanSupplier stopped);

  /** Makes the calls that must succeed in the quiet period. */
  CompletableFuture<Void> runFinalCalls();

  /** Waits until the nodes have purged the rows that this actor has erased. */
  default CompletableFuture<Void> awaitPurge() {
    return CompletableFuture.completedFuture(null);
  }
}
