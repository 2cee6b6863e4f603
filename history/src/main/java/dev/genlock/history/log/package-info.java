/** Reads the feature logs of a history, and compares distributions of served values. */
@NullMarked
package dev.genlock.history.log;

import org.jspecify.annotations.NullMarked;
