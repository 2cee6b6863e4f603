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
 * <p>{@link dev.genlock.aggregate.ViewAggregator} compiles a view into such aggregates. The caller
 * chooses among the versions of an event, and decides {@code STALE}.
 *
 * <h2>In a store</h2>
 *
 * <ol>
 *   <li>Implement {@link dev.genlock.aggregate.EventRows} over a key's sorted events.
 *   <li>Each read loop has its own {@link dev.genlock.aggregate.ViewReader}, which computes the row
 *       of a reply from those events or from a {@link dev.genlock.aggregate.ViewSummary}.
 *   <li>One thread builds the summaries of large keys with a {@link
 *       dev.genlock.aggregate.SummaryWriter}, gives them each change, and repairs them between
 *       other work. A summary lives on the Java heap, and is never stored or replicated.
 * </ol>
 *
 * No store writes a {@link dev.genlock.aggregate.TileState} yet, so a window must fit in the
 * retention.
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
