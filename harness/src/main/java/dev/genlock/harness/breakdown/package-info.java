/** Where a run's time goes: in its phases, on its machines and in its reads. */
@NullMarked
package dev.genlock.harness.breakdown;

import org.jspecify.annotations.NullMarked;
