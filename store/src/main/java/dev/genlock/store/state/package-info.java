/** The replicated state of one shard: its log entries and the tables that they produce. */
@NullMarked
package dev.genlock.store.state;

import org.jspecify.annotations.NullMarked;
