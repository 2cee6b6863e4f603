/** One registry node without its consensus protocol: commands, lease grants and leader duties. */
@NullMarked
package dev.genlock.registry.node;

import org.jspecify.annotations.NullMarked;
