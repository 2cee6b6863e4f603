/**
 * The clock, scheduler and network that protocol logic is given, in production and in simulation.
 */
@NullMarked
package dev.genlock.protocol.transport;

import org.jspecify.annotations.NullMarked;
