/**
 * Writers, readers and an operator that use the client's asynchronous API and record a history.
 * They run on simulated and on real event loops.
 */
@NullMarked
package dev.genlock.harness.scenario;

import org.jspecify.annotations.NullMarked;
