/** Messages between store nodes and the registry. */
@NullMarked
package dev.genlock.protocol.control;

import org.jspecify.annotations.NullMarked;
