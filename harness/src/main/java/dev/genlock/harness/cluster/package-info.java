/** Runs a cluster on one machine, with one operating-system process per node. */
@NullMarked
package dev.genlock.harness.cluster;

import org.jspecify.annotations.NullMarked;
