package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.WriterSession;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another client replaces a session, whose next write must be refused. */
class ReplacedSessionTest extends SourceClusterFixture {
  private WriterSession replaced;

  @BeforeEach
  void openSession() {
    startCluster(3);
    GenlockClient task = cluster.startCaller("task", _ -> {}).client();
    replaced =
        awaitResult(
            task.openSessionAsync(awaitResult(task.openWriterAsync("orders", 1, null)), "task"));
    awaitResult(replaced.writeAsync(createRows(0, KEY_COUNT, "first")));
  }

  @Test
  void sessionIsFencedOnceItsSuccessorHasOpened() {
    callAdmin(new AdminRequest.OpenWriter("orders", 1, "task"));
    assertAllWritesAreFenced();
  }

  @Test
  void sessionIsFencedAtAPrimaryThatIsCutFromTheRegistry() {
    String primaryId = cluster.getImage().rosters().values().iterator().next().primary();
    cluster.storeServers.stream()
        .filter(store -> store.getHost().getName().equals(primaryId))
        .forEach(
            store ->
                cluster.registryServers.forEach(
                    registry -> cutLink(store.getHost(), registry.getHost())));
    callAdmin(new AdminRequest.OpenWriter("orders", 1, "task"));
    runForMillis(300);
    assertAllWritesAreFenced();
  }

  @Test
  void sessionStaysFencedAfterItsWriterIsEvicted() {
    for (int index = 0; index <= 256; index++) {
      String name = index == 0 ? "task" : "job" + index;
      callAdmin(new AdminRequest.OpenWriter("orders", 1, name));
      callAdmin(new AdminRequest.CloseWriter("orders", 1, name, 0));
    }
    runForMillis(1000);
    assertAllWritesAreFenced();
  }

  private void assertAllWritesAreFenced() {
    List<CompletableFuture<Void>> writes =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> replaced.writeAsync(createRows(key, 1, "late")))
            .toList();
    for (CompletableFuture<Void> write : writes) {
      assertThatThrownBy(() -> awaitResult(write))
          .cause()
          .extracting("code")
          .isEqualTo(ErrorCode.WRITER_FENCED);
    }
  }

  @Test
  void sessionIsFencedOnceAnOperatorHasClosedIt() {
    callAdmin(new AdminRequest.CloseWriter("orders", 1, "task", 0));
    assertAllWritesAreFenced();
  }
}
