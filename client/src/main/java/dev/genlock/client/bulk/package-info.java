/** Writes and scans of encoded rows. */
@NullMarked
package dev.genlock.client.bulk;

import org.jspecify.annotations.NullMarked;
