/** Simulated time, processes, network and disks, all driven by one seeded scheduler. */
@NullMarked
package dev.genlock.simulator.machine;

import org.jspecify.annotations.NullMarked;
