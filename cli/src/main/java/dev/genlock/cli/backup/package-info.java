/** The backup and restore commands, and the files of a backup. */
@NullMarked
package dev.genlock.cli.backup;

import org.jspecify.annotations.NullMarked;
