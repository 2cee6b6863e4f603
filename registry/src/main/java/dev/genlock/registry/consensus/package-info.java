/** The replicated log that a registry node is given, in production and in simulation. */
@NullMarked
package dev.genlock.registry.consensus;

import org.jspecify.annotations.NullMarked;
