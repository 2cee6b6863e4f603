/** The catalog's deterministic state machine, its commands and its snapshots. */
@NullMarked
package dev.genlock.registry.catalog.machine;

import org.jspecify.annotations.NullMarked;
