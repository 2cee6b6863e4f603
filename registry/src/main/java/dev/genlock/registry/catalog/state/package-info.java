/** The catalog's replicated state beside the cluster image, and the editor that changes both. */
@NullMarked
package dev.genlock.registry.catalog.state;

import org.jspecify.annotations.NullMarked;
