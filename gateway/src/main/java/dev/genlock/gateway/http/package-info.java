/** Request handling that all JSON routes share: limits, parsing, errors and origin checks. */
@NullMarked
package dev.genlock.gateway.http;

import org.jspecify.annotations.NullMarked;
