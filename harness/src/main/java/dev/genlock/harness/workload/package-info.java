/** The seeded workload generator and the oracle that checks served values against it. */
@NullMarked
package dev.genlock.harness.workload;

import org.jspecify.annotations.NullMarked;
