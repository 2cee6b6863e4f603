/** The demonstration of a rollout and a rollback under load on a local cluster. */
@NullMarked
package dev.genlock.harness.demo;

import org.jspecify.annotations.NullMarked;
