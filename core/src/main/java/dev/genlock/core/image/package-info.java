/** The cluster image: the registry state that store nodes need, and its deltas. */
@NullMarked
package dev.genlock.core.image;

import org.jspecify.annotations.NullMarked;
