/** The deterministic rules by which shard rosters change. */
@NullMarked
package dev.genlock.registry.roster;

import org.jspecify.annotations.NullMarked;
