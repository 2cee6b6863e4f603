package dev.genlock.protocol.admin;

/**
 * A lower bound on the created times of a stream: each record of {@code partition} from {@code
 * position} on has at least {@code baseMicros} plus its own position.
 */
public record CreatedTimeBase(String partition, long position, long baseMicros) {}
