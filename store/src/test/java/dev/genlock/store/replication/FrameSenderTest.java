package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.store.replication.PeerMessage.Ping;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.round.RoundPlan;
import dev.genlock.store.testing.TestLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameSenderTest {
  private static final long MILLIS = 1_000_000;
  private static final RoundPlan PLAN =
      new RoundPlan(ClusterImage.EMPTY, "self", FrameBudget.SMALLEST);

  private final TestLoop loop = new TestLoop();
  private final List<SentFrame> frames = new ArrayList<>();
  private final FrameSender sender =
      new FrameSender(
          loop,
          FrameBudget.SMALLEST,
          () -> PLAN,
          (nodeId, messages) -> {
            frames.add(new SentFrame(loop.getNanoTime() / MILLIS, nodeId, messages.size()));
            return 1;
          });

  private record SentFrame(long millis, String nodeId, int messageCount) {}

  @Test
  void floodOfMessagesStaysWithinTheBudgetAndLosesNone() {
    int messageCount = 3000;
    for (int index = 0; index < messageCount; index++) {
      String nodeId = "n" + index % 50;
      boolean isPrompt = index % 50 < 25;
      loop.schedule(
          index * MILLIS / 2,
          () -> {
            if (isPrompt) {
              sender.send(nodeId, new Ping());
            } else {
              sender.sendLater(nodeId, new Ping(), MILLIS, 0);
            }
          });
    }
    loop.runUntil(() -> frames.stream().mapToInt(SentFrame::messageCount).sum() == messageCount);

    for (int index = 400; index < frames.size(); index++) {
      assertThat(frames.get(index).millis - frames.get(index - 400).millis)
          .isGreaterThanOrEqualTo(1000);
    }
    assertThat(frames).hasSizeGreaterThan(500);
    assertThat(frames.stream().filter(frame -> frame.nodeId.equals("n49"))).hasSizeGreaterThan(9);
  }

  @Test
  void lingeringMessagesShareFramesThatLeaveOneByOne() {
    for (String nodeId : List.of("a", "b", "c")) {
      sender.sendLater(nodeId, new Ping(), 10 * MILLIS, MILLIS);
      loop.schedule(5 * MILLIS, () -> sender.sendLater(nodeId, new Ping(), 10 * MILLIS, MILLIS));
    }
    loop.schedule(7 * MILLIS, () -> sender.send("c", new Ping()));
    loop.runUntil(() -> frames.size() == 3);

    assertThat(frames).extracting(SentFrame::millis).containsExactly(7L, 10L, 12L);
    assertThat(frames).extracting(SentFrame::messageCount).containsExactly(3, 2, 2);
  }
}
