/** The boundary between the catalog and the rest of a registry node. */
@NullMarked
package dev.genlock.registry.host;

import org.jspecify.annotations.NullMarked;
