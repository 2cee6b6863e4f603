/** The gRPC API: reads and writes in packed columns. */
@NullMarked
package dev.genlock.gateway.grpc;

import org.jspecify.annotations.NullMarked;
