/** Cluster time: a wall clock that the registry nodes agree on. */
@NullMarked
package dev.genlock.registry.time;

import org.jspecify.annotations.NullMarked;
