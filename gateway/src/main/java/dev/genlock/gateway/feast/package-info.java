/** Feast's serving protocol over HTTP and gRPC, bound to one manifest or source generation. */
@NullMarked
package dev.genlock.gateway.feast;

import org.jspecify.annotations.NullMarked;
