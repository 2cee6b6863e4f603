/**
 * The consensus log on Apache Ratis, with the protection against lost and old disks that it lacks.
 */
@NullMarked
package dev.genlock.registry.ratis;

import org.jspecify.annotations.NullMarked;
