/** Tells the operating system how to schedule the threads of a store node. */
@NullMarked
package dev.genlock.store.scheduling;

import org.jspecify.annotations.NullMarked;
