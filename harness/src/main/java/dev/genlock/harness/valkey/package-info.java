/**
 * Valkey Cluster as the benchmark's peer: its servers, its data layout and a minimal RESP client.
 */
@NullMarked
package dev.genlock.harness.valkey;

import org.jspecify.annotations.NullMarked;
