package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.file.MemoryRowFileIo;
import dev.genlock.store.node.StoreNode;
import dev.genlock.store.node.StoreNodeSettings;
import dev.genlock.store.state.BatchLimits;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class JitWarmupTest {
  private final MeterRegistry meters = new SimpleMeterRegistry();

  @Test
  void runsTheRealReadPathWithPendingRows() {
    int readCount = runWarmup(Duration.ofMinutes(1));

    assertThat(readCount).isGreaterThan(20_000);
    assertThat(meters.counter("genlock.store.read.requests").count()).isEqualTo(readCount);
    assertThat(meters.counter("genlock.store.read.rows.skipped").count()).isPositive();
  }

  @Test
  void endsAfterOneBatchOnceTheTimeLimitHasPassed() {
    assertThat(runWarmup(Duration.ZERO)).isBetween(1, 200);
  }

  private int runWarmup(Duration timeLimit) {
    ShardDisk disk =
        (ShardDisk)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShardDisk.class},
                (_, method, _) -> {
                  assertThat(method.getName()).isIn("getClusterId", "getDiskId");
                  return "id";
                });
    Address address = new Address("127.0.0.1", 0);
    StoreNodeSettings settings =
        new StoreNodeSettings(
            "node", "zone", address, address, List.of(address), 1, BatchLimits.DEFAULT);
    return JitWarmup.run(
        timeLimit,
        null,
        (loop, network, memory) ->
            new StoreNode(
                    settings,
                    new StoreNode.Host(
                        loop,
                        loop::execute,
                        network,
                        disk,
                        List.of(
                            new StoreNode.ShardLoop(
                                loop, memory, new MemoryRowFileIo(loop), (_, _) -> {})),
                        (_, _) -> {},
                        meters,
                        _ -> {}))
                .getClientService());
  }
}
