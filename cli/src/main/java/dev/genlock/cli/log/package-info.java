/** The commands that read feature logs. */
@NullMarked
package dev.genlock.cli.log;

import org.jspecify.annotations.NullMarked;
