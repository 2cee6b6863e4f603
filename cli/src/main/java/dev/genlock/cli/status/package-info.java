/** Commands that report the cluster's state and history. */
@NullMarked
package dev.genlock.cli.status;

import org.jspecify.annotations.NullMarked;
