/** The gateway process, which exposes a cluster to callers that do not use the Java client. */
@NullMarked
package dev.genlock.gateway;

import org.jspecify.annotations.NullMarked;
