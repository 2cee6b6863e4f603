/** The command that runs the deterministic simulator. */
@NullMarked
package dev.genlock.cli.simulation;

import org.jspecify.annotations.NullMarked;
