/** Finds what a source generation served for a key at a past time. */
@NullMarked
package dev.genlock.history.timeline;

import org.jspecify.annotations.NullMarked;
