/** Simulated time, processes, network and disks, all driven by one seeded scheduler. */
@NullMarked
package dev.genlock.harness.simulation.machine;

import org.jspecify.annotations.NullMarked;
