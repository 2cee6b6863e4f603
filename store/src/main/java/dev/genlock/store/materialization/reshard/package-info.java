/** Copies the rows of old shards to the new shards of a reshard. */
@NullMarked
package dev.genlock.store.materialization.reshard;

import org.jspecify.annotations.NullMarked;
