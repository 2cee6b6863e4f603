package dev.genlock.protocol.serving;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.control.ReadStatistics;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a client asks of a store node, apart from reads. Each is answered by its request id. */
public record ClientRequest(long requestId, Body body) {
  public ClientRequest {
    Objects.requireNonNull(body, "body");
  }

  /** The kinds of request. Any of them may be answered by {@link ClientReply.Failure}. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Body {}

  /** Marks the requests that only a shard's primary answers. They keep no state in a connection. */
  public sealed interface PrimaryRequest {}

  /**
   * Asks a node to pass a {@link PrimaryRequest} on to the node {@code destinationId}, and to
   * return its reply.
   *
   * @param frame the encoded request, whose id is ignored
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Proxy(String destinationId, byte[] frame) implements Body {
    public static Proxy wrapRequest(String destinationId, Body body) {
      return new Proxy(destinationId, ClientFrames.encodeRequest(new ClientRequest(0, body)));
    }

    public Body unwrapRequest() {
      Body body =
          frame.length == 0 ? null : ClientFrames.decodeRequest(frame, 0, frame.length).body();
      if (body == null || !(body instanceof PrimaryRequest)) {
        throw GenlockException.invalidArgument(
            "the frame of a Proxy must hold a request for a primary");
      }
      return body;
    }
  }

  /**
   * Makes this node the client's source of updates. The reply is a whole {@link
   * ClientReply.Update}, and further updates follow with request id 0. Refused without a lease.
   *
   * @param countsAsProcess false if another client of the process holds the same routes open
   */
  public record Subscribe(boolean countsAsProcess) implements Body {}

  /**
   * The first frame of a connection. It has no reply. A node of another cluster then refuses every
   * read and request but {@link Subscribe}, with LEASE_EXPIRED and epoch 0.
   */
  public record ExpectCluster(String clusterId) implements Body {}

  /** Asks for {@link ClientReply.Pong}. Refused without a lease. */
  public record Ping() implements Body {}

  /**
   * Like {@link Ping}, but the node renews its lease first, so the reply's epoch covers every
   * acknowledged change.
   */
  public record RenewLease() implements Body {}

  /**
   * Asks for {@link ClientReply.Routes} at {@code minimumEpoch} or later. The connection then
   * counts as one process on each manifest, and updates carry the changes of these routes. Before
   * it reports a route as refused, the node renews its lease.
   */
  public record ResolveRoutes(List<RouteKey> keys, long minimumEpoch) implements Body {
    public ResolveRoutes {
      keys = List.copyOf(keys);
    }
  }

  /** Undoes {@link ResolveRoutes}. Answered by {@link ClientReply.Done}. */
  public record ReleaseRoutes(List<RouteKey> keys) implements Body {
    public ReleaseRoutes {
      keys = List.copyOf(keys);
    }
  }

  /** Asks for {@link ClientReply.Source}. */
  public record ResolveSource(String name, int number) implements Body {}

  /** Asks for {@link ClientReply.View}, whose id is a route id with that one view. */
  public record ResolveView(String name, int number) implements Body {}

  /**
   * Writes source rows of one shard at its primary. {@link ClientReply.Written} means that all are
   * saved. Writes are idempotent, so any retryable failure can be retried.
   *
   * @param rows a row block whose table ids are source generations
   * @param epoch the newest epoch that the client has seen
   * @param correctionEpoch the epoch at which the correction's positions were read, or 0 for an
   *     ordinary write
   * @param writer the fencing identity if {@code kind} is SESSION
   * @param sharesQueue true if the client's writes to other sources wait behind this one, so that
   *     the node may answer {@link ClientReply.CostlySources} instead
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Write(
      int shardId,
      long epoch,
      long correctionEpoch,
      WriteKind kind,
      @Nullable Writer writer,
      boolean sharesQueue,
      byte[] rows)
      implements Body, PrimaryRequest {
    public Write {
      Objects.requireNonNull(rows, "rows");
    }
  }

  /** How a write proves progress. */
  public enum WriteKind {
    /** The write itself is progress if it advances the event time of a key. */
    PUSH(1),
    /** Progress is recorded when the load is sealed. */
    LOAD(2),
    /** Progress is recorded by the checkpoints of the writer session. */
    SESSION(3),
    /** A correction, whose rows have a trailer with their position. */
    OVERWRITE(4),
    /** Rows of a snapshot that replaces the source's content. */
    REPLACE(5),
    /** Rows of a backup. */
    RESTORE(6);

    private static final WriteKind[] KINDS = values();

    private final int wireNumber;

    WriteKind(int wireNumber) {
      this.wireNumber = wireNumber;
    }

    public int getWireNumber() {
      return wireNumber;
    }

    static WriteKind fromWireNumber(int wireNumber) {
      for (WriteKind kind : KINDS) {
        if (kind.wireNumber == wireNumber) {
          return kind;
        }
      }
      throw GenlockException.invalidArgument("unknown write kind " + wireNumber);
    }
  }

  /** A named writer and its fencing token. */
  public record Writer(String name, long token) {
    public Writer {
      Objects.requireNonNull(name, "name");
    }

    /** Returns the identity under which the replace load {@code changeId} writes. */
    public static Writer ofReplaceLoad(int changeId) {
      return new Writer("load", changeId);
    }
  }

  /**
   * Reads a page of a source or view table at the shard's primary, tombstones included. Answered by
   * {@link ClientReply.ScanPage}. A scan visits every key that was saved before it began.
   *
   * @param cursor null for the first page. CONFLICT means that the scan must start again.
   * @param knownVersion if the table still has this version, the first page is empty and the last
   */
  public record Scan(
      int shardId, int tableId, @Nullable ScanCursor cursor, @Nullable String knownVersion)
      implements Body, PrimaryRequest {
    public Scan(int shardId, int tableId, @Nullable ScanCursor cursor) {
      this(shardId, tableId, cursor, null);
    }
  }

  /** Asks the shard's primary for {@link ClientReply.Inputs}. It needs the admin role. */
  @SuppressWarnings("ArrayRecordComponent")
  public record ReadInputs(int shardId, int viewId, byte[] key) implements Body, PrimaryRequest {}

  /**
   * Asks the primary of the first key's shard for {@link ClientReply.Positions}.
   *
   * @param epoch the newest epoch that the client has seen
   * @param includesFedGenerations true for each key's greatest position in all generations that a
   *     write to {@code sourceId} changes
   */
  public record ReadPositions(
      int sourceId, long epoch, boolean includesFedGenerations, List<byte[]> keys)
      implements Body, PrimaryRequest {
    public static final int MAX_KEY_COUNT = 1000;

    public ReadPositions {
      keys = List.copyOf(keys);
      if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
        throw GenlockException.invalidArgument(
            "keys has %d elements; expected 1 to %d".formatted(keys.size(), MAX_KEY_COUNT));
      }
    }
  }

  /**
   * Asks the shard's primary for the {@link ClientReply.Changes} after a log position. It needs the
   * admin role. While such requests arrive, the primary keeps its later entries in memory.
   *
   * @param afterIndex -1 asks only for the current position
   * @param forcedRecoveryEpoch that of the reply which gave {@code afterIndex}
   */
  public record ReadChanges(
      int shardId, long afterIndex, long forcedRecoveryEpoch, boolean needsVersionIds)
      implements Body, PrimaryRequest {}

  /**
   * Passes sampled reads on to the history node. Answered by {@link ClientReply.Done}.
   *
   * @param droppedVectorCount what the client has dropped since its last such request
   */
  public record LogReads(List<RouteLog> routes, long droppedVectorCount) implements Body {}

  /** {@code reads} come from {@link LoggedReadCodec}. A store node does not decode them. */
  public record RouteLog(RouteKey key, byte[] reads, int vectorCount) {
    public static final int MAX_BYTES = 4 << 20;
  }

  /**
   * Asks for the {@link ClientReply.ReadLog} after a position. It needs the admin role.
   *
   * @param savedPosition the node may discard the requests up to this position
   */
  public record GetReadLog(long afterPosition, long savedPosition) implements Body {}

  /** Asks for {@link ClientReply.Sources}. It needs the admin role. */
  public record DescribeSources(long knownEpoch) implements Body {}

  /** Reports the reads since the last report. Answered by {@link ClientReply.Done}. */
  public record ReportReads(List<RouteReads> routes) implements Body {
    public static final int MAX_COUNT = 16;
  }

  /** The reads of one reader. */
  public record RouteReads(RouteKey key, ReadStatistics reads) {}

  /**
   * Reports the values of watched routes since the last report. Answered by {@link
   * ClientReply.Done}.
   */
  public record ReportMissingValues(List<RouteMissingValues> routes) implements Body {
    public static final int MAX_COUNT = 16;
  }

  /** The values that one client has read from one route. */
  public record RouteMissingValues(RouteKey key, MissingValueCounts counts) {}

  /** A position in a scan, valid for one term of the shard. */
  public record ScanCursor(long term, long position) {}

  /**
   * Relays an encoded administrative request to the registry leader. Answered by {@link
   * ClientReply.Admin}.
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Admin(byte[] request) implements Body {
    public Admin {
      Objects.requireNonNull(request, "request");
    }
  }
}
