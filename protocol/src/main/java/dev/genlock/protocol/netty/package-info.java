/** The production implementation of the transport interfaces: TCP on Netty. */
@NullMarked
package dev.genlock.protocol.netty;

import org.jspecify.annotations.NullMarked;
