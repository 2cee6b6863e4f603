/** The commands that put a cluster under load: bench and demo. */
@NullMarked
package dev.genlock.cli.bench;

import org.jspecify.annotations.NullMarked;
