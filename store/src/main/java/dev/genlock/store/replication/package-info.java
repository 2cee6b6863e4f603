/** Replication of one shard's log among the members of its roster. */
@NullMarked
package dev.genlock.store.replication;

import org.jspecify.annotations.NullMarked;
