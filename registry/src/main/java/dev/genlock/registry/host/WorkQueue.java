package dev.genlock.registry.host;

/** The catalog's queues of background work. A task waits only for those of its own queue. */
public enum WorkQueue {
  /** The checks of an apply or a plan, which can take minutes. */
  DEFINITIONS,
  /** The manifests that reads wait for. */
  MANIFESTS,
  GENERAL
}
