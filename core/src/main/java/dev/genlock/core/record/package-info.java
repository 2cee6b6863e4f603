/** The compile-time generation of copy methods for records. */
@NullMarked
package dev.genlock.core.record;

import org.jspecify.annotations.NullMarked;
