/** Decides how many reads, hedges and retries a client may send; see docs/overload.md. Internal. */
@NullMarked
package dev.genlock.client.overload;

import org.jspecify.annotations.NullMarked;
