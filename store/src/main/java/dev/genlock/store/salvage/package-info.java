/** Reads the source rows from the directories of stopped store nodes, without a registry. */
@NullMarked
package dev.genlock.store.salvage;

import org.jspecify.annotations.NullMarked;
