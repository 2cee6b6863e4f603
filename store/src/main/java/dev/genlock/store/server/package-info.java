/** Runs a store node on real threads, sockets and files. */
@NullMarked
package dev.genlock.store.server;

import org.jspecify.annotations.NullMarked;
