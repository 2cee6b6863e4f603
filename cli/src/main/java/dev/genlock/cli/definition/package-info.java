/** Commands that register, compare and retire definitions. */
@NullMarked
package dev.genlock.cli.definition;

import org.jspecify.annotations.NullMarked;
