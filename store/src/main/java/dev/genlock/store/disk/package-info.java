/** Durable storage of shard logs and table checkpoints. */
@NullMarked
package dev.genlock.store.disk;

import org.jspecify.annotations.NullMarked;
