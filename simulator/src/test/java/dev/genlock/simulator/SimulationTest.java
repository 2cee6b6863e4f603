package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 60;

  /**
   * Without the commit index check in {@code Primary.proposeRoster}, both seeds read stale rows.
   */
  @Test
  void replicaThatIsReplacedWhileJoiningCatchesUpBeforeItReads() {
    List<String> failures = new ArrayList<>();
    for (long seed : new long[] {5407, 31191}) {
      SeedRunner.runSeeds(seed, 1, 1, 1, result -> failures.addAll(result.failures()));
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void keepsEveryPromiseUnderFaults() {
    List<String> failures = new ArrayList<>();
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(
            1,
            SEED_COUNT,
            2,
            1,
            result ->
                result
                    .failures()
                    .forEach(text -> failures.add("seed " + result.seed() + ": " + text)));
    assertThat(failures).isEmpty();
    assertThat(summary.seedCount()).isEqualTo(SEED_COUNT);
    assertThat(summary.coverage())
        .containsKeys(
            "roster.failover",
            "call.AutomaticRollback.OK",
            "roster.cold_recovery",
            "roster.cache_joined",
            "roster.delayed_replica_joined",
            "roster.replica_moved",
            "disk.unsynced_change_lost",
            "disk.torn_entry",
            "disk.failed_sync_of_entry",
            "consensus.torn_entry",
            "consensus.failed_sync_of_entry",
            "disk.reverted",
            "disk.emptied",
            "store.snapshots.installed",
            "store.log.truncations",
            "store.commit.queries",
            "store.relay.forwarded.messages",
            "store.relay.bypasses",
            "store.forwarded.bytes",
            "store.source.copies",
            "store.witnessed.reads",
            "store.unconfirmed.decisions",
            "store.refusals.LEASE_EXPIRED",
            "consensus.append_by_deposed_leader",
            "consensus.snapshot_installed",
            "fault.pause_inside_call",
            "lasting_cut.checked_call",
            "call.Rollback.OK",
            "call.Rollback.GENERATION_NOT_MAINTAINED",
            "call.Read.MANIFEST_NOT_ADMITTED",
            "call.Load.OK",
            "call.SessionCall.WRITER_FENCED",
            "call.Scan.OK",
            "call.Replace.OK",
            "call.Replace.WRITER_FENCED",
            "call.Replace.INSUFFICIENT_MEMORY",
            "call.Revert.OK",
            "call.PrepareCorrection.OK",
            "call.Correction.OK",
            "call.Erase.OK",
            "call.SwitchEvents.OK",
            "call.EraseCustomer.OK",
            "aggregates.PRESENT.large",
            "aggregates.INCOMPLETE",
            "aggregates.STALE",
            "reshard.cancelled",
            "row.STALE");
  }

  @Test
  void sameSeedGivesSameHistoryAndTrace() {
    for (long seed = 1; seed <= 3; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();
      SimulationResult first = Simulation.run(seed, firstTrace::add);
      Simulation.run(seed, secondTrace::add);
      assertThat(Arrays.mismatch(firstTrace.toArray(), secondTrace.toArray()))
          .as("index of the first differing trace line of seed %d", seed)
          .isEqualTo(-1);
      assertThat(Simulation.run(seed, null)).isEqualTo(first);
      assertThat(Simulation.run(seed + 100, null).history()).isNotEqualTo(first.history());
    }
  }
}
