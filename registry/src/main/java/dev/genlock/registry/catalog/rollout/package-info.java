/** Admissions, promotions and rollbacks, and the gates that they all pass. */
@NullMarked
package dev.genlock.registry.catalog.rollout;

import org.jspecify.annotations.NullMarked;
