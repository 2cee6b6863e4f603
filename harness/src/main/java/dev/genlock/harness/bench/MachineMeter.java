package dev.genlock.harness.bench;

import dev.genlock.harness.breakdown.Machine;
import dev.genlock.harness.breakdown.MachineUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Measures the machine of this load process, and those of the servers that it can see.
 *
 * @param name the same for all load processes of one machine
 */
record MachineMeter(String name, Supplier<List<Machine>> listServers) {
  /** Starts a measurement, and returns the function that ends it. */
  Supplier<List<MachineUsage>> start(String role) {
    List<Machine> machines = new ArrayList<>(listServers.get());
    machines.add(Machine.ofProcesses(role, name, List.of(ProcessHandle.current().pid())));
    List<Machine.Sample> firstSamples = machines.stream().map(Machine::takeSample).toList();
    return () -> {
      List<MachineUsage> usages = new ArrayList<>();
      for (int index = 0; index < machines.size(); index++) {
        Machine machine = machines.get(index);
        MachineUsage usage = machine.computeUsage(firstSamples.get(index), machine.takeSample());
        if (usage != null) {
          usages.add(usage);
        }
      }
      return usages;
    };
  }
}
