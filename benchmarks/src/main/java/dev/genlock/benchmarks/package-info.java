/** Benchmarks of one node's tables and disk, without a network or replication. */
@NullMarked
package dev.genlock.benchmarks;

import org.jspecify.annotations.NullMarked;
