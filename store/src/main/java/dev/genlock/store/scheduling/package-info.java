/** How the threads of a store node share the processors, and pass tasks to each other. */
@NullMarked
package dev.genlock.store.scheduling;

import org.jspecify.annotations.NullMarked;
