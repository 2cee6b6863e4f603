/** The store nodes of the cluster: their registration, and the detection of their failures. */
@NullMarked
package dev.genlock.registry.membership;

import org.jspecify.annotations.NullMarked;
