/** Measures the heap that immutable values occupy. */
@NullMarked
package dev.genlock.core.heap;

import org.jspecify.annotations.NullMarked;
