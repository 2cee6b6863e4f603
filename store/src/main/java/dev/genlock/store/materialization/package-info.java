/**
 * Turns source writes and backfills into log entries that hold the rows of every maintained
 * generation.
 */
@NullMarked
package dev.genlock.store.materialization;

import org.jspecify.annotations.NullMarked;
