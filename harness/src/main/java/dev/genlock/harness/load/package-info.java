/** Open-loop load generation, and the latency statistics of its calls. */
@NullMarked
package dev.genlock.harness.load;

import org.jspecify.annotations.NullMarked;
