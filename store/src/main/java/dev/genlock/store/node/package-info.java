/**
 * One store process, assembled from its protocol classes and independent of the host that runs it.
 */
@NullMarked
package dev.genlock.store.node;

import org.jspecify.annotations.NullMarked;
