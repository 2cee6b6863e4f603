package dev.genlock.store.replication;

import static dev.genlock.store.replication.ReplicaFixture.INCARNATION;
import static dev.genlock.store.replication.ReplicaFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The connection on which node "b" sends to node "a". */
class PeerConnectionsTest {
  private static final String OFFERED = "offered";

  private final ReplicaFixture fixture = new ReplicaFixture("b");

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void usesAnOfferedConnectionUntilItCloses() {
    sendQuery(1);
    FrameHandler handler = receiveOffer("cluster", INCARNATION);
    sendQuery(2);
    handler.onClosed();
    sendQuery(3);

    assertQueryIds(OFFERED, 2L);
    assertQueryIds("a", 1L, 3L);
  }

  @Test
  void keepsANewOfferWhenAnOlderConnectionCloses() {
    FrameHandler olderHandler = receiveOffer("cluster", INCARNATION);
    receiveOffer("cluster", INCARNATION);
    olderHandler.onClosed();
    sendQuery(1);

    assertQueryIds(OFFERED, 1L);
  }

  @Test
  void ignoresTheOfferOfAnotherClusterOrIncarnation() {
    receiveOffer("other", INCARNATION);
    sendQuery(1);
    receiveOffer("cluster", INCARNATION + 1);
    sendQuery(2);

    assertQueryIds("a", 1L, 2L);
  }

  private FrameHandler receiveOffer(String clusterId, long incarnation) {
    FrameHandler handler =
        fixture.links.createHandler(fixture.connect(new Address(OFFERED, 1), null));
    PeerFrames offer = new PeerFrames();
    offer.beginFrame(clusterId, new Roster.Reader("a", incarnation));
    offer.sendFrame(
        ReplicaFixture.createProxy(
            Connection.class,
            (_, args) -> {
              handler.onFrame((byte[]) args[0], (int) args[1], (int) args[2]);
              return null;
            }));
    return handler;
  }

  private void sendQuery(long queryId) {
    fixture.links.send("a", new CommitQuery(SHARD_ID, 1, queryId));
    fixture.runTasks();
  }

  private void assertQueryIds(String connectionName, Long... expectedIds) {
    assertThat(fixture.listSent(connectionName, CommitQuery.class))
        .extracting(CommitQuery::queryId)
        .containsExactly(expectedIds);
  }
}
