/** Loads of files into a source generation. */
@NullMarked
package dev.genlock.ingest.load;

import org.jspecify.annotations.NullMarked;
