/**
 * Answers the queries of feature logs in a history node, and keeps the gauges of skew and drift.
 */
@NullMarked
package dev.genlock.training.monitor;

import org.jspecify.annotations.NullMarked;
