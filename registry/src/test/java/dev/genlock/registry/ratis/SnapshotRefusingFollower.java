package dev.genlock.registry.ratis;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceImplBase;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** Answers heartbeats and refuses snapshots, as a follower does while it loads an earlier one. */
final class SnapshotRefusingFollower extends RaftServerProtocolServiceImplBase
    implements AutoCloseable {
  final AtomicInteger heartbeatCount = new AtomicInteger();
  final AtomicInteger snapshotCount = new AtomicInteger();
  private final Server server;

  SnapshotRefusingFollower(int port) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    server = NettyServerBuilder.forAddress(address).addService(this).build().start();
  }

  @Override
  public StreamObserver<AppendEntriesRequestProto> appendEntries(
      StreamObserver<AppendEntriesReplyProto> replies) {
    return createObserver(
        request -> {
          heartbeatCount.incrementAndGet();
          var reply =
              AppendEntriesReplyProto.newBuilder()
                  .setIsHearbeat(request.getEntriesCount() == 0)
                  .setResult(AppendEntriesReplyProto.AppendResult.INCONSISTENCY)
                  .setNextIndex(1);
          reply.getServerReplyBuilder().setCallId(request.getServerRequest().getCallId());
          replies.onNext(reply.build());
        });
  }

  @Override
  public StreamObserver<InstallSnapshotRequestProto> installSnapshot(
      StreamObserver<InstallSnapshotReplyProto> replies) {
    snapshotCount.incrementAndGet();
    replies.onError(Status.INTERNAL.asException());
    return createObserver(_ -> {});
  }

  @Override
  public void close() {
    server.shutdownNow();
    TestGroup.waitUntil(server::isTerminated);
  }

  private static <T> StreamObserver<T> createObserver(Consumer<T> onRequest) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T request) {
        onRequest.accept(request);
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }
}
