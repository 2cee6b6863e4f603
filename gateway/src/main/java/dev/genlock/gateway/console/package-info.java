/** The read-only web console: its static files, and the latency history that it plots. */
@NullMarked
package dev.genlock.gateway.console;

import org.jspecify.annotations.NullMarked;
