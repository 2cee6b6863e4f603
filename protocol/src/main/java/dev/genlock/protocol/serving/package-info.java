/** Messages between clients and store nodes. */
@NullMarked
package dev.genlock.protocol.serving;

import org.jspecify.annotations.NullMarked;
