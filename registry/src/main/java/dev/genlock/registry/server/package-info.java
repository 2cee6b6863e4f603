/** The registry process: a registry node on Apache Ratis and Netty. */
@NullMarked
package dev.genlock.registry.server;

import org.jspecify.annotations.NullMarked;
