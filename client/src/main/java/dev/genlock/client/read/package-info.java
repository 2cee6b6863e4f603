/** The read path: planning, node selection, hedging, retries and overload control. Internal. */
@NullMarked
package dev.genlock.client.read;

import org.jspecify.annotations.NullMarked;
