/** Off-heap hash tables with one writer and lock-free readers. */
@NullMarked
package dev.genlock.store.table;

import org.jspecify.annotations.NullMarked;
