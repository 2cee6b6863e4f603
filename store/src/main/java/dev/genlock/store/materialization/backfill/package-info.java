/** Adds derived columns to stored records, and removes the columns of stopped generations. */
@NullMarked
package dev.genlock.store.materialization.backfill;

import org.jspecify.annotations.NullMarked;
