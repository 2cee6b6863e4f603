/** Runs a scenario against real processes while faults are injected, and checks its history. */
@NullMarked
package dev.genlock.harness.verify;

import org.jspecify.annotations.NullMarked;
