/** The floor of the benchmark: messages of the same sizes and rates, and no other work. */
@NullMarked
package dev.genlock.harness.echo;

import org.jspecify.annotations.NullMarked;
