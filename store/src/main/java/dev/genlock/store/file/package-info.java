/** The immutable, checksummed files that hold a node's large tables and archives. */
@NullMarked
package dev.genlock.store.file;

import org.jspecify.annotations.NullMarked;
