/**
 * The rules for writer sessions below cluster version 3. Stored logs are replayed through them, so
 * their outcomes must never change, not even the wrong ones.
 */
@NullMarked
package dev.genlock.registry.catalog.continuity.v2;

import org.jspecify.annotations.NullMarked;
