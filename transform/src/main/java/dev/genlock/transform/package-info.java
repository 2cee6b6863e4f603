/** Compiles a view's CEL expressions and computes generation rows from source rows. */
@NullMarked
package dev.genlock.transform;

import org.jspecify.annotations.NullMarked;
