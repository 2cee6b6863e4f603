/** The files of a history: its index, and tables of compressed blocks. */
@NullMarked
package dev.genlock.history.file;

import org.jspecify.annotations.NullMarked;
