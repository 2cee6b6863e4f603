/** The routes under /v1. */
@NullMarked
package dev.genlock.gateway.api;

import org.jspecify.annotations.NullMarked;
