package dev.genlock.harness.bench;

import dev.genlock.client.ErasureClient;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadEntity;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Erases keys of every entity in one command, and waits for the purge. The keys have no rows, so
 * the checks of the read load hold. The shards still hash every row, and the nodes rewrite their
 * files.
 */
final class DataErasure {
  private static final int KEY_COUNT = 10_000;

  private DataErasure() {}

  static String eraseKeys(Workload workload, ErasureClient client) {
    Map<String, List<String>> keys = new TreeMap<>();
    for (WorkloadEntity entity : workload.getEntities()) {
      keys.put(
          entity.name(),
          LongStream.rangeClosed(1, KEY_COUNT / workload.getEntities().size())
              .mapToObj(key -> entity.getKeyPart(-key, 0).toString())
              .toList());
    }
    long startNanos = System.nanoTime();
    ErasureReply erasure = client.erase(new AdminRequest.Erase(keys), AdminOptions.DEFAULT);
    double executionSeconds = (System.nanoTime() - startNanos) / 1e9;
    client.waitUntilPurged(erasure);
    return String.format(
        Locale.ROOT, "%,d keys erased after %.1f s, and purged", KEY_COUNT, executionSeconds);
  }
}
