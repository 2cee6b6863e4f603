/** Raises the catalog and the image of release 0.4.0 to the current cluster version. */
@NullMarked
package dev.genlock.registry.upgrade;

import org.jspecify.annotations.NullMarked;
