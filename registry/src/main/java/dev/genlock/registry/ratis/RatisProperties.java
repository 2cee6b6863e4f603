package dev.genlock.registry.ratis;

import dev.genlock.registry.consensus.ConsensusLog;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults, each with its reason. */
final class RatisProperties {
  /** The limit on an entry with the fields that Ratis adds. */
  static final SizeInBytes MAX_RECORD_SIZE =
      SizeInBytes.valueOf(ConsensusLog.MAX_ENTRY_BYTES + 4096);

  private RatisProperties() {}

  static RaftProperties create(Member member, Path storageDirectory, int snapshotInterval) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
    GrpcConfigKeys.Server.setHost(properties, member.address().host());
    GrpcConfigKeys.Server.setPort(properties, member.consensusPort());

    // A follower notices a dead leader within two timeouts, which leaves over 1 s of the 3 s lease.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toMillis(400));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toMillis(700));
    // By default a leader that stepped down abstains for 10 s, even if only it can win.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toMillis(1000));
    // By default a pause of 60 s closes the server, although no safety rule depends on time.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // By default a follower that was down for 20 s is retried only every 5 s.
    RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "10ms,5, 200ms,2000000000");
    // Until a follower counts as slow, by default for 60 s, every entry retries it at once.
    RaftServerConfigKeys.Rpc.setSlownessTimeout(properties, toMillis(3000));
    // By default a new voter has about 2 s to start its log and install a snapshot.
    RaftServerConfigKeys.setStagingTimeout(properties, toMillis(30_000));

    // By default a queued entry counts as present, whatever its term. AppendQueue keeps the order.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    // A metadata entry after each commit would double the disk flushes.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_RECORD_SIZE);
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(MAX_RECORD_SIZE.getSize() + 4096));
    // Only closed segments are purged, so their size follows the snapshot interval.
    SizeInBytes segmentSize = SizeInBytes.valueOf(snapshotInterval * 64L);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, segmentSize);
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, segmentSize);

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotInterval);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    // By default one dead follower prevents all purging.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    return properties;
  }

  private static TimeDuration toMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
