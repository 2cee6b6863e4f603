/** The formats of stream records, and the schema registry that describes them. */
@NullMarked
package dev.genlock.ingest.format;

import org.jspecify.annotations.NullMarked;
