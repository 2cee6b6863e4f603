/** Creates a cluster's certificates and tokens. */
@NullMarked
package dev.genlock.launcher.credentials;

import org.jspecify.annotations.NullMarked;
