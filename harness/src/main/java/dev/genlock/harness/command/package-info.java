/** The commands that put a cluster under load: bench, verify and demo. */
@NullMarked
package dev.genlock.harness.command;

import org.jspecify.annotations.NullMarked;
