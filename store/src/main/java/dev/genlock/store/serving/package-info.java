/**
 * Answers clients: reads on the read loops, writes and scans on the shard loops, and the rest on
 * the node loop.
 */
@NullMarked
package dev.genlock.store.serving;

import org.jspecify.annotations.NullMarked;
