package dev.genlock.harness.bench;

import dev.genlock.harness.cluster.LocalCluster;

/** A fault of one store node of the local cluster, from a third of each measurement to its end. */
public enum StoreFault {
  KILL,
  PAUSE;

  private static final String NODE_ID = "store-1";

  String inject(LocalCluster cluster) {
    switch (this) {
      case KILL -> cluster.killNode(NODE_ID);
      case PAUSE -> sendSignal(cluster, "STOP");
    }
    return NODE_ID + (this == KILL ? " killed" : " paused");
  }

  void repair(LocalCluster cluster) {
    if (this == PAUSE) {
      sendSignal(cluster, "CONT");
    }
    cluster.startNode(NODE_ID);
  }

  private static void sendSignal(LocalCluster cluster, String signal) {
    long pid = cluster.getNode(NODE_ID).findProcess().orElseThrow().pid();
    // The shell's kill is there even where the procps package is not.
    Commands.run("sh", "-c", "kill -" + signal + " " + pid);
  }
}
