/** Where shards should live: their voters, primaries and caches. */
@NullMarked
package dev.genlock.registry.placement;

import org.jspecify.annotations.NullMarked;
