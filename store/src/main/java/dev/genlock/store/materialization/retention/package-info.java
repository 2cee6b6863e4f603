/** Removes expired and erased rows. */
@NullMarked
package dev.genlock.store.materialization.retention;

import org.jspecify.annotations.NullMarked;
