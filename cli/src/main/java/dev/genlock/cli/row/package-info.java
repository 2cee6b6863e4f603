/** Commands that write and read single rows. */
@NullMarked
package dev.genlock.cli.row;

import org.jspecify.annotations.NullMarked;
