/** The rows of replaced data versions, which are kept out of memory until a rollback needs them. */
@NullMarked
package dev.genlock.store.archive;

import org.jspecify.annotations.NullMarked;
