/** The life cycle of source and view generations, their writers and their manifests. */
@NullMarked
package dev.genlock.registry.catalog.generation;

import org.jspecify.annotations.NullMarked;
