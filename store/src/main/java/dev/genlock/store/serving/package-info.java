/** Answers clients: reads on the read loops, and everything else on the protocol loop. */
@NullMarked
package dev.genlock.store.serving;

import org.jspecify.annotations.NullMarked;
