/** The binary encoding of keys and rows, shared by clients, the network, memory and disk. */
@NullMarked
package dev.genlock.core.row;

import org.jspecify.annotations.NullMarked;
