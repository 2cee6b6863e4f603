/**
 * Decides how many reads, hedges and retries a client may send; see docs/internals/flow-control.md.
 * Internal.
 */
@NullMarked
package dev.genlock.client.overload;

import org.jspecify.annotations.NullMarked;
