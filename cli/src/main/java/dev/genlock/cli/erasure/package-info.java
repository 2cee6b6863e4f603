/** The commands that erase entity keys and manage the erasures. */
@NullMarked
package dev.genlock.cli.erasure;

import org.jspecify.annotations.NullMarked;
