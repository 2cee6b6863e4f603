/** Callers, their roles and tokens, and the TLS settings of nodes and clients. */
@NullMarked
package dev.genlock.protocol.security;

import org.jspecify.annotations.NullMarked;
