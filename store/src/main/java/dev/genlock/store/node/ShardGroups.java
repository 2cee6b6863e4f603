package dev.genlock.store.node;

import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.congestion.LoopReport;
import dev.genlock.store.congestion.SlownessReporter;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.lease.SessionMirror;
import dev.genlock.store.replication.PeerMessage;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.store.serving.ReadableShards;
import dev.genlock.store.serving.ShardService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The node loop's side of all {@link ShardGroup}s. It never waits for one of them: it passes on
 * messages and ticks, and continues when their answers arrive.
 */
final class ShardGroups {
  /**
   * The limit on the queued messages of one loop. Messages above it are dropped, and their senders
   * retransmit them.
   */
  private static final long MAX_INBOX_BYTES = 32 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  private final EventLoop loop;
  private final List<Member> members;

  /** The tasks of {@link #runInOrder}, and the continuations of {@link #updateLease}. */
  private final OrderedTasks orderedTasks;

  private static final class Member {
    final ShardGroup group;
    final AtomicLong inboxBytes = new AtomicLong();
    LoopReport report = LoopReport.EMPTY;
    boolean isTicking;
    long tickNanos;

    Member(ShardGroup group) {
      this.group = group;
    }
  }

  ShardGroups(ShardGroup.Shared node) {
    loop = node.host().loop();
    orderedTasks = new OrderedTasks(loop);
    members =
        IntStream.range(0, node.host().shardLoops().size())
            .mapToObj(index -> new Member(new ShardGroup(node, index)))
            .toList();
  }

  List<ShardService> listServices() {
    return members.stream().map(member -> member.group.service).toList();
  }

  /** Returns each group's newest report. */
  List<LoopReport> listReports() {
    return members.stream().map(member -> member.report).toList();
  }

  /** Loads the disk on all loops at once, and then deletes the files that no group refers to. */
  void recover(Runnable onRecovered) {
    this.<List<RowFileIo.Block>>queryAll(
        (group, answer) -> answer.accept(group.recover()),
        lastBlocksByGroup -> {
          members
              .getFirst()
              .group
              .rowFiles
              .deleteOtherBlocks(lastBlocksByGroup.stream().flatMap(List::stream).toList());
          runOnAll(ShardGroup::endRecovery);
          onRecovered.run();
        });
  }

  /** Runs {@code task} for each group, on its loop. */
  void runOnAll(Consumer<ShardGroup> task) {
    members.forEach(member -> member.group.handoff.runOnShardLoop(() -> task.accept(member.group)));
  }

  /**
   * Runs {@code query} on each group's loop, and {@code onAnswers} on the node loop once all have
   * answered.
   */
  <T> void queryAll(BiConsumer<ShardGroup, Consumer<T>> query, Consumer<List<T>> onAnswers) {
    List<T> answers = new ArrayList<>();
    Consumer<T> addAnswer =
        answer -> {
          answers.add(answer);
          if (answers.size() == members.size()) {
            onAnswers.accept(answers);
          }
        };
    runOnAll(
        group ->
            query.accept(
                group, answer -> group.handoff.runOnNodeLoop(() -> addAnswer.accept(answer))));
  }

  /**
   * Passes a renewal to every group. {@code onFollowed} runs {@linkplain #runInOrder in order}, and
   * if {@code listsShards}, only when all have followed it and listed their shards. It returns the
   * steps of an {@linkplain OrderedTasks ordered task}.
   */
  void updateLease(
      SessionMirror.State state,
      List<ImageDelta> deltas,
      boolean listsShards,
      Function<List<ReadableShards>, BooleanSupplier> onFollowed) {
    OrderedTasks.Task continuation = orderedTasks.reserveTask();
    Consumer<List<ReadableShards>> resume =
        shards -> continuation.submit(() -> onFollowed.apply(shards));
    runOnAll(group -> group.updateLease(state, deltas));
    if (listsShards) {
      queryAll((group, answer) -> answer.accept(group.listReadableShards()), resume);
    } else {
      resume.accept(List.of());
    }
  }

  /** Runs {@code task} after the continuations of all earlier renewals, inline if they have run. */
  void runInOrder(Runnable task) {
    orderedTasks.addTask(task);
  }

  void deliverMessage(Roster.Reader sender, PeerMessage message) {
    Member member = members.get(Handoff.getLoopIndex(message.shardId(), members.size()));
    if (member.inboxBytes.get() > MAX_INBOX_BYTES) {
      return;
    }
    long byteCount = MESSAGE_OVERHEAD_BYTES + countRowBytes(message);
    member.inboxBytes.addAndGet(byteCount);
    member.group.handoff.runOnShardLoop(
        () -> {
          member.inboxBytes.addAndGet(-byteCount);
          member.group.handlePeerMessage(sender, message);
        });
  }

  /**
   * Ticks each group that has finished its last tick. A pause of either loop thus advances no wait,
   * and a group blames no peer for the messages that the node loop has not passed on.
   */
  void tick(SlownessReporter slowness) {
    for (Member member : members) {
      if (member.isTicking) {
        slowness.recordLoopDelay(loop.getNanoTime() - member.tickNanos);
        continue;
      }
      member.isTicking = true;
      member.tickNanos = loop.getNanoTime();
      member.group.handoff.runOnShardLoop(
          () -> {
            LoopReport report = member.group.tick();
            member.group.handoff.runOnNodeLoop(
                () -> {
                  member.isTicking = false;
                  member.report = report;
                  slowness.recordReport(report);
                });
          });
    }
  }

  private static long countRowBytes(PeerMessage message) {
    return switch (message) {
      case PeerMessage.Append append ->
          append.entries().stream().mapToLong(entry -> entry.getBytes().length).sum();
      case PeerMessage.SnapshotChunk chunk -> chunk.data().length;
      case PeerMessage.Import rows -> rows.rows().length;
      default -> 0;
    };
  }
}
