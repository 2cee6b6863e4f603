/** Feature readers that are shared between requests and between protocols. */
@NullMarked
package dev.genlock.gateway.read;

import org.jspecify.annotations.NullMarked;
