/** The event loop context and the connections to store nodes. Internal. */
@NullMarked
package dev.genlock.client.connection;

import org.jspecify.annotations.NullMarked;
