package dev.genlock.store.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PacketCostMeterTest {
  @Test
  void busyTimeExcludesIdleAndStolenTime() {
    List<String> lines = List.of("cpu  1 2 3 100 20 6 7 5 0 0", "cpu0 1", "cpu1 1", "intr 9");

    assertThat(PacketCostMeter.parseBusyNanos(lines, 1_000_000_000)).isEqualTo(750_000_000);
  }

  @Test
  void onlyThePacketsOfATunnelCount() {
    List<String> lines =
        List.of(
            "Inter-|   Receive |  Transmit",
            " face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets",
            "    lo: 9000 900 0 0 0 0 0 0 9000 900 0 0 0 0 0 0",
            "  eth0:7000 30 0 0 0 0 0 0 8000 40 0 0 0 0 0 0",
            "  tun0: 5000 31 0 0 0 0 0 0 6000 41 0 0 0 0 0 0");

    assertThat(PacketCostMeter.parsePacketCount(lines, "tun0"::equals)).isEqualTo(72);
    assertThat(PacketCostMeter.parsePacketCount(lines, _ -> false)).isZero();
  }
}
