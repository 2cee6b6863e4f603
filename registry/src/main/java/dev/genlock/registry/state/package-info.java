/** The deterministic state machine of the registry, and the commands in its log. */
@NullMarked
package dev.genlock.registry.state;

import org.jspecify.annotations.NullMarked;
