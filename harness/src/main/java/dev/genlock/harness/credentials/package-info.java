/** Creates a cluster's certificates and tokens. */
@NullMarked
package dev.genlock.harness.credentials;

import org.jspecify.annotations.NullMarked;
