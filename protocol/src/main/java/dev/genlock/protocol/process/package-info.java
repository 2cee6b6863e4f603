/** The life cycle that the server roles share. */
@NullMarked
package dev.genlock.protocol.process;

import org.jspecify.annotations.NullMarked;
