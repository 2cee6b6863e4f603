package dev.genlock.store.materialization.write;

import dev.genlock.store.state.ShardState;

/**
 * What the parts of one shard's writer share.
 *
 * @param onWork schedules an entry, after a worker thread has finished
 */
public record ShardContext(NodeContext node, ShardState state, Runnable onWork) {}
