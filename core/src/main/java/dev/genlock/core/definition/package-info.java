/** Entities, sources and views: their records, fingerprints, parser and resolver. */
@NullMarked
package dev.genlock.core.definition;

import org.jspecify.annotations.NullMarked;
