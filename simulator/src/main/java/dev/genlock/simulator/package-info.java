/**
 * Runs the production registry, store and client classes from a seed, under faults, and checks the
 * history.
 */
@NullMarked
package dev.genlock.simulator;

import org.jspecify.annotations.NullMarked;
