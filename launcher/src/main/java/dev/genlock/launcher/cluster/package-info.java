/** Runs a cluster on one machine, with one operating-system process per node. */
@NullMarked
package dev.genlock.launcher.cluster;

import org.jspecify.annotations.NullMarked;
