/** Merges staged data versions, and makes a shard's tables match the cluster image. */
@NullMarked
package dev.genlock.store.materialization.dataversion;

import org.jspecify.annotations.NullMarked;
