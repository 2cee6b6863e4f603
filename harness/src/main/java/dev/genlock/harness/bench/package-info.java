/**
 * The benchmark: it sets a system up, offers it a workload, checks every answer and finds its
 * capacity.
 */
@NullMarked
package dev.genlock.harness.bench;

import org.jspecify.annotations.NullMarked;
