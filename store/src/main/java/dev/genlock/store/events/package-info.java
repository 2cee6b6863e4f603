/**
 * The tables of event sources, and the reads of their aggregates.
 *
 * <p>To the rest of the store, an {@link dev.genlock.store.events.EventTable} holds one row for
 * each event. Inside, it packs the events of an entity key into chunks. A read scans a key with one
 * chunk, and reads the summary and the head of a larger one. Each replica derives its summaries
 * from its own events, so they are never logged, copied or saved.
 */
@NullMarked
package dev.genlock.store.events;

import org.jspecify.annotations.NullMarked;
