package dev.genlock.harness.workload;

import java.util.List;

/** One deployment of a workload. Its manifests list every feature of {@code views}, in order. */
public record WorkloadDeployment(int index, String name, List<WorkloadView> views) {}
