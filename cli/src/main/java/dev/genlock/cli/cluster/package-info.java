/** Commands that run nodes, singly or as a local cluster. */
@NullMarked
package dev.genlock.cli.cluster;

import org.jspecify.annotations.NullMarked;
