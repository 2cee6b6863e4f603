/** Test fixtures that several modules share. */
@NullMarked
package dev.genlock.testing;

import org.jspecify.annotations.NullMarked;
