/** The JSON form of records in files, HTTP bodies and command output. */
@NullMarked
package dev.genlock.core.json;

import org.jspecify.annotations.NullMarked;
