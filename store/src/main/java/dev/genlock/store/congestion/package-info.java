/** Keeps the queues on a store node's network link short. See journal/overload.md. */
@NullMarked
package dev.genlock.store.congestion;

import org.jspecify.annotations.NullMarked;
