/** The entry point of the genlock command. */
@NullMarked
package dev.genlock.cli;

import org.jspecify.annotations.NullMarked;
