/** The catalog's work on the registry leader: it prepares commands and answers queries. */
@NullMarked
package dev.genlock.registry.catalog.coordinator;

import org.jspecify.annotations.NullMarked;
