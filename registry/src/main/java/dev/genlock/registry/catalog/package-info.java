/** The catalog: definitions, generations, manifests and routes, with the rules that change them. */
@NullMarked
package dev.genlock.registry.catalog;

import org.jspecify.annotations.NullMarked;
