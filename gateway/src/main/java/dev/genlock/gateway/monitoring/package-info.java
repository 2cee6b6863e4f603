/** Health and metrics. */
@NullMarked
package dev.genlock.gateway.monitoring;

import org.jspecify.annotations.NullMarked;
