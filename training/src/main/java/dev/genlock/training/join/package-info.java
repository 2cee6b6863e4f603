/** The point-in-time join of entity rows with the history of a manifest's sources. */
@NullMarked
package dev.genlock.training.join;

import org.jspecify.annotations.NullMarked;
