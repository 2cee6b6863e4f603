/**
 * Derives from a node's frame budget how often it replicates, and through which relays. See
 * journal/relay-groups.md.
 */
@NullMarked
package dev.genlock.store.round;

import org.jspecify.annotations.NullMarked;
