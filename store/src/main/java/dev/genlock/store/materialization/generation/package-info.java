/** The row layouts and compiled transforms that a store node holds for each generation. */
@NullMarked
package dev.genlock.store.materialization.generation;

import org.jspecify.annotations.NullMarked;
