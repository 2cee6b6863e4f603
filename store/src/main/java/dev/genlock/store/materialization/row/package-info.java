/** Validates and expands source rows, and merges them with the stored rows into one log entry. */
@NullMarked
package dev.genlock.store.materialization.row;

import org.jspecify.annotations.NullMarked;
