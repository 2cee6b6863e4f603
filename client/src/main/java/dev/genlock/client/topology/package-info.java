/** The subscription to topology and route updates, and control requests. Internal. */
@NullMarked
package dev.genlock.client.topology;

import org.jspecify.annotations.NullMarked;
