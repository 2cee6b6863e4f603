/** Error codes and the exception that carries them across process boundaries. */
@NullMarked
package dev.genlock.core.error;

import org.jspecify.annotations.NullMarked;
