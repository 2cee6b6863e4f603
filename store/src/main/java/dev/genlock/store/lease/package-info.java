/** A store node's registration, image and lease. */
@NullMarked
package dev.genlock.store.lease;

import org.jspecify.annotations.NullMarked;
