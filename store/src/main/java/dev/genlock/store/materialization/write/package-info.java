/** Queues the writes of clients and background tasks, within the node's CPU and memory limits. */
@NullMarked
package dev.genlock.store.materialization.write;

import org.jspecify.annotations.NullMarked;
