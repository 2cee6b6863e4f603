package dev.genlock.cli;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Gives the tests of a subclass one cluster under load, and checks its history after the last. */
abstract class CheckedClusterTest {
  static TestCluster cluster;
  static CheckedLoad load;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster();
    load = new CheckedLoad(cluster, "background", 2);
  }

  @AfterAll
  static void checkHistoryAndStopCluster() {
    try (TestCluster _ = cluster) {
      load.close();
    }
  }
}
