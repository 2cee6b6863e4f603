/** The verify command. */
@NullMarked
package dev.genlock.cli.verify;

import org.jspecify.annotations.NullMarked;
