package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.control.ReadStatistics;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The unretired generations, the deployments and the nodes.
 *
 * @param warnings for example, shards whose rows are missing from the counts
 * @param reads the sum over {@code deployments}, without views
 */
@Copyable
public record StatusReply(
    long epoch,
    Instant clusterTime,
    List<Source> sources,
    List<View> views,
    List<Deployment> deployments,
    NodesReply cluster,
    List<String> warnings,
    Reads reads)
    implements StatusReplyBuilder.With {

  public StatusReply withAddedWarnings(List<String> addedWarnings) {
    List<String> allWarnings = new ArrayList<>(warnings);
    allWarnings.addAll(addedWarnings);
    return withWarnings(allWarnings);
  }

  /**
   * The period in which a grouping has every event.
   *
   * @param completeSince a time or {@code beginning}; null if every window is INCOMPLETE
   * @param watermark the time from which staleness is measured; null before any progress
   */
  public record Events(@Nullable String completeSince, @Nullable Instant watermark) {}

  /**
   * A source generation.
   *
   * @param lastProgress the time that every input, or else the snapshot, has reached; null if none
   * @param lagSeconds the age of {@code lastProgress}
   * @param dataVersion the served data version
   * @param stagedDataVersion that of a replace load or rollback in progress, or null
   * @param problems why it is incomplete or lagging; empty if it is neither
   * @param events null unless it is a grouping of an event source
   */
  @Copyable
  public record Source(
      String name,
      int generation,
      boolean complete,
      boolean lagging,
      @Nullable Instant lastProgress,
      double lagSeconds,
      @Nullable Instant newestEventTime,
      long rowCount,
      long byteCount,
      int dataVersion,
      @Nullable StagedDataVersion stagedDataVersion,
      List<Gap> gaps,
      @Nullable Instant declaredCompleteUntil,
      List<Input> inputs,
      List<Writer> writers,
      List<String> problems,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Events events)
      implements StatusReplySourceBuilder.With {
    public Source withoutPositions() {
      return withWriters(writers.stream().map(Writer::withoutPositions).toList());
    }
  }

  /** A data version that is not served yet. */
  public record StagedDataVersion(int version, DataVersion.State state) {}

  /** A period whose updates may be missing from a source generation. */
  public record Gap(Instant start, Instant end, String reason) {}

  /**
   * An input, of which every record from {@code since} to {@code until} is saved. Both are null
   * until it has proved progress.
   *
   * @param declared whether the source's definition lists it
   */
  public record Input(
      String name, boolean declared, @Nullable Instant since, @Nullable Instant until) {}

  /** A named writer, and the last checkpoint of its sessions. */
  @Copyable
  public record Writer(
      String name,
      String input,
      boolean open,
      @Nullable Instant lastCheckpoint,
      @Nullable Instant watermark,
      Map<String, Long> positions,
      long rejectedRecordCount,
      @Nullable String lastRejection)
      implements StatusReplyWriterBuilder.With {
    Writer withoutPositions() {
      return withPositions(Map.of());
    }
  }

  /**
   * A view generation.
   *
   * @param source the source generation as {@code name@N}
   * @param backfillProgress from 0 to 1
   * @param neededLoad the source generation whose initial load is not sealed, or null
   * @param refusals why it could not be promoted now; coverage is not sampled
   * @param pinnedBy why it cannot be stopped
   */
  public record View(
      String name,
      int generation,
      GenerationState state,
      String fingerprint,
      String source,
      double backfillProgress,
      long rowCount,
      long byteCount,
      @Nullable String neededLoad,
      List<Refusal> refusals,
      List<String> pinnedBy) {}

  /**
   * A deployment.
   *
   * @param rollbackManifest the manifest that a rollback would make active, or null
   * @param rollbackGenerations the {@code view@N} that it would then be served
   * @param rollbackRefusals empty if {@code canRollBack}
   * @param reads null if none was reported
   * @param readsByManifest the parts of {@code reads}. The empty id stands for the manifests that
   *     were not admitted.
   * @param activeModel the model version that was promoted with {@code activeManifest}, or null
   * @param rollbackModel the one that a rollback would make active, or null
   * @param watch that of the last promotion, or null
   * @param logSample the share of its reads that are logged
   */
  @Copyable
  public record Deployment(
      String name,
      @Nullable String activeManifest,
      List<AdmittedManifest> manifests,
      boolean canRollBack,
      @Nullable String rollbackManifest,
      List<String> rollbackGenerations,
      List<Refusal> rollbackRefusals,
      @Nullable Reads reads,
      Map<String, Reads> readsByManifest,
      @Nullable String activeModel,
      @Nullable String rollbackModel,
      @Nullable WatchStatus watch,
      double logSample)
      implements StatusReplyDeploymentBuilder.With {}

  /**
   * What Java clients, those in gateways included, reported in about the last minute.
   *
   * @param callCount the calls that succeeded, to which the latencies refer
   */
  public record Reads(
      long callCount,
      long failureCount,
      long vectorCount,
      double p50Millis,
      double p99Millis,
      List<ViewReads> views) {
    public static Reads summarize(ReadStatistics reads) {
      List<ViewReads> views = new ArrayList<>();
      reads.statusCounts().forEach((view, counts) -> views.add(ViewReads.summarize(view, counts)));
      return new Reads(
          reads.countSuccesses(),
          reads.failureCount(),
          reads.vectorCount(),
          reads.estimateLatencyMillis(0.5),
          reads.estimateLatencyMillis(0.99),
          views);
    }
  }

  /** The estimated number of values read from {@code view@N}, and the share of each status. */
  public record ViewReads(String view, long valueCount, Map<FeatureStatus, Double> rates) {
    static ViewReads summarize(String view, List<Long> counts) {
      long valueCount = counts.stream().mapToLong(Long::longValue).sum();
      Map<FeatureStatus, Double> rates = new EnumMap<>(FeatureStatus.class);
      for (FeatureStatus status : FeatureStatus.values()) {
        rates.put(status, (double) counts.get(status.ordinal()) / Math.max(1, valueCount));
      }
      return new ViewReads(view, valueCount, rates);
    }
  }

  /** An admitted manifest. {@code generations} holds {@code view@N} for each served view. */
  public record AdmittedManifest(
      String id,
      boolean active,
      List<String> generations,
      int processCount,
      @Nullable Instant lastRead) {
    public AdmittedManifest withoutGenerations() {
      return new AdmittedManifest(id, active, List.of(), processCount, lastRead);
    }
  }
}
