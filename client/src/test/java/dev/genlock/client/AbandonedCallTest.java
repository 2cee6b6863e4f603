package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls whose caller completes the returned future, is interrupted, or catches an exception. */
class AbandonedCallTest extends ClientFixture {
  private static final List<Map<String, Object>> ROWS =
      List.of(Map.of("restaurant_id", 7L, "event_time", Instant.EPOCH, "amount", 1.0));
  private static final AdminRequest.BeginReplace BEGIN_REPLACE =
      new AdminRequest.BeginReplace("orders", 1, Instant.EPOCH, null, 1, 0, null, List.of());

  private final List<AdminRequest<?>> adminRequests = new ArrayList<>();
  private boolean hasRegistry = true;
  private SourceWriter writer;

  @BeforeEach
  void openWriter() {
    cluster.script =
        body -> {
          if (body instanceof ClientRequest.Admin admin) {
            return answerAdmin(AdminCodec.decodeRequest(admin.request()).request());
          }
          return body instanceof ClientRequest.Write
              ? new ClientReply.Failure(ErrorCode.UNAVAILABLE, "no majority", cluster.epoch)
              : null;
        };
    writer = awaitResult(connect().openWriterAsync("orders", 1, null));
  }

  private ClientReply.Body answerAdmin(AdminRequest<?> request) {
    if (!hasRegistry) {
      return new ClientReply.Failure(ErrorCode.UNAVAILABLE, "no leader", cluster.epoch);
    }
    adminRequests.add(request);
    Object reply = new EpochReply(cluster.epoch);
    if (request instanceof AdminRequest.OpenWriter) {
      reply = new WriterReply(cluster.epoch, 4, Map.of(), null);
    } else if (request.getReplyType() == DataChangeReply.class) {
      reply =
          new DataChangeReply(
              cluster.epoch,
              5,
              request instanceof AdminRequest.SealReplace
                  ? DataChangeReply.State.SERVED
                  : DataChangeReply.State.LOADING,
              List.of(new DataChangeReply.Generation("orders@1", 2, 1, null, 0, 0)),
              null,
              List.of());
    }
    return new ClientReply.Admin(AdminCodec.encodeReply(reply));
  }

  private ReplaceLoad beginReplace() {
    return awaitResult(
        client
            .getDataVersionClient()
            .beginReplaceAsync(writer, BEGIN_REPLACE, AdminOptions.DEFAULT));
  }

  private static void runInterrupted(Runnable call) {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(call::run).hasMessageContaining("interrupted");
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void checkpointWaitsForAWriteWhoseFutureTheCallerCompleted() {
    WriterSession session = awaitResult(client.openSessionAsync(writer, "job"));

    session.writeAndCountAsync(ROWS).complete(null);

    awaitFailure(session.checkpointAsync(Map.of("p0", 1L), null), ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void sealWaitsForAWriteWhoseFutureTheCallerCompleted() {
    ReplaceLoad load = beginReplace();

    load.writeAsync(ROWS).complete(new WriteResult(0, 0));

    awaitFailure(load.sealAsync(), ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void sealFailsAfterAWriteHasThrown() {
    ReplaceLoad load = beginReplace();

    assertThatThrownBy(() -> load.writeAsync(Collections.singletonList(null)))
        .isInstanceOf(NullPointerException.class);

    assertThat(awaitFailure(load.sealAsync(), ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining("NullPointerException");
  }

  @Test
  void interruptedOpenReaderHoldsNoRoute() {
    runInterrupted(() -> client.openReader("eta", manifest));
    loop.runForMillis(1000);

    assertThat(findMetadataNode().connections)
        .allMatch(connection -> connection.routeKeys.isEmpty());
  }

  @Test
  void interruptedOpenSessionIsNotRetried() {
    hasRegistry = false;
    runInterrupted(() -> client.openSession(writer, "job"));
    loop.runForMillis(1000);
    hasRegistry = true;
    loop.runForMillis(10_000);

    assertThat(adminRequests).isEmpty();
  }

  @Test
  void interruptedBeginReplaceIsNotKeptAlive() {
    checkInterruptedBeginReplace(true);
  }

  @Test
  void interruptedBeginReplaceIsNotRetried() {
    checkInterruptedBeginReplace(false);
  }

  private void checkInterruptedBeginReplace(boolean isAnswered) {
    hasRegistry = isAnswered;
    runInterrupted(
        () ->
            client
                .getDataVersionClient()
                .beginReplace(writer, BEGIN_REPLACE, AdminOptions.DEFAULT));
    loop.runForMillis(1000);
    hasRegistry = true;
    adminRequests.clear();
    loop.runForMillis(60_000);

    assertThat(adminRequests).isEmpty();
  }
}
