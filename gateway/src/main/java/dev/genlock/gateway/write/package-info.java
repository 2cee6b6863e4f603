/** What the APIs share to write rows. */
@NullMarked
package dev.genlock.gateway.write;

import org.jspecify.annotations.NullMarked;
