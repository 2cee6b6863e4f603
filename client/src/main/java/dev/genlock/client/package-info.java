/**
 * The library for model servers and writers. Start at {@link dev.genlock.client.GenlockClient}.
 *
 * <p>All state of a client belongs to one event loop, and it reaches the clock and the network only
 * through interfaces, so the simulator runs these same classes.
 */
@NullMarked
package dev.genlock.client;

import org.jspecify.annotations.NullMarked;
