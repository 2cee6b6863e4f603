/**
 * Windowed aggregates over the events of one key. A result depends only on the set of events and
 * the read time, so a scan, a summary, a rollup and a training sweep give equal bits.
 *
 * <pre>{@code
 * Window window = Window.of(Duration.ofHours(1));
 * Accumulator sum = new Accumulator(SUM, FLOAT64, window, Parameters.NONE);
 * Summary summary = sum.createSummary();
 * summary.insert(event.setIdentity(timeMicros, orderId).setDouble(amount));
 * if (summary.read(new Aggregate(sum, window), nowMicros, result) == COMPLETE
 *     && result.getStatus() == PRESENT) {
 *   double total = result.getDouble(0);
 * }
 * }</pre>
 *
 * <p>{@link dev.genlock.core.definition.AggregateFunction} defines the results. An empty window
 * gives 0 for counts and sums, an empty list for lists, and otherwise {@code NULL}. A failed
 * expression, NaN or an input out of range gives {@code TRANSFORM_ERROR} while its event is in the
 * window.
 *
 * <p>The caller evaluates expressions and filters, decides {@code STALE} and {@code INCOMPLETE},
 * and converts the result to the feature's declared type.
 *
 * <h2>In a store</h2>
 *
 * <ol>
 *   <li>Implement {@link dev.genlock.aggregate.EventCursor} over a key's sorted events. The store
 *       chooses among the versions of an event, and drops duplicates.
 *   <li>Read a small key with the read loop's own {@link dev.genlock.aggregate.WindowScan} and
 *       {@link dev.genlock.aggregate.AggregateResult}.
 *   <li>For a large key, build a {@link dev.genlock.aggregate.Summary} for each accumulator: call
 *       {@code discardBefore}, insert the events from newest to oldest, and add the rollups. A
 *       summary lives on the Java heap, and is never stored or replicated.
 *   <li>For each write, call {@code discardBefore}, retract the version that lost, and insert the
 *       one that won. While {@code needsRepair} holds, call {@code repair} between other work.
 *   <li>Read loops call {@code prefetch} on all the summaries of a request, and then {@code read},
 *       without a lock. On {@code BUSY} the read waits for the writing thread, as for a pending
 *       key. On {@code DISCARDED} the clock has stepped back too far for the summary.
 *   <li>To roll events up, add them to the {@link dev.genlock.aggregate.TileState} of their tile,
 *       store its bytes, remove the events, and call {@code restartRepair}. Do not retract them.
 * </ol>
 *
 * <h2>In training</h2>
 *
 * Sort each key's rows into an {@link dev.genlock.aggregate.EventHistory}, and its labels by time.
 * Call {@code startKey} on a {@link dev.genlock.aggregate.VisibilitySweep}, and then {@code
 * advanceTo} and {@code read} for each label.
 */
@NullMarked
package dev.genlock.aggregate;

import org.jspecify.annotations.NullMarked;
