/** Null counts and samples of columns, and the rules that compare a load with the served rows. */
@NullMarked
package dev.genlock.core.profile;

import org.jspecify.annotations.NullMarked;
