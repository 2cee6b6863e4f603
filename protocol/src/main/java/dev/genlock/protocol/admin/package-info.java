/** Administrative requests to the registry and their replies. */
@NullMarked
package dev.genlock.protocol.admin;

import org.jspecify.annotations.NullMarked;
