/** The command that builds training sets. */
@NullMarked
package dev.genlock.cli.training;

import org.jspecify.annotations.NullMarked;
