/** Backups of a serving or stopped cluster, their schedule, and their restore. */
@NullMarked
package dev.genlock.backup;

import org.jspecify.annotations.NullMarked;
