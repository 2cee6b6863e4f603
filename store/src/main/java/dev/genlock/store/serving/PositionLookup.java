package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowPosition;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers {@link ClientRequest.ReadPositions}. */
public final class PositionLookup {
  private PositionLookup() {}

  /**
   * Returns the positions of the keys that share the first key's shard.
   *
   * @param getPrimaryState returns the state of a shard that this node leads, or throws
   */
  public static ClientReply.Positions readPositions(
      ClientRequest.ReadPositions request,
      ClusterImage image,
      IntFunction<ShardState> getPrimaryState,
      long clusterTimeMicros) {
    List<SourceGeneration> sources = listSources(request, image);
    Keyspace keyspace =
        Objects.requireNonNull(image.keyspaces().get(sources.getFirst().keyspaceId()));
    int shardId = getShardId(request, image);
    ShardState state = getPrimaryState.apply(shardId);

    long expiredBeforeMicros = Long.MIN_VALUE;
    for (SourceGeneration source : sources) {
      checkVersion(state, source, request.includesFedGenerations());

      if (source.expiredBeforeMicros() != null) {
        expiredBeforeMicros = Math.max(expiredBeforeMicros, source.expiredBeforeMicros());
      }
    }
    List<@Nullable RowPosition> positions = new ArrayList<>();
    for (byte[] key : request.keys()) {
      positions.add(
          getShardId(keyspace, key) == shardId ? findGreatest(state, sources, key) : null);
    }
    return new ClientReply.Positions(
        positions, image.epoch(), expiredBeforeMicros, clusterTimeMicros);
  }

  /** Returns the shard of the first key. */
  static int getShardId(ClientRequest.ReadPositions request, ClusterImage image) {
    int keyspaceId = listSources(request, image).getFirst().keyspaceId();
    return getShardId(
        Objects.requireNonNull(image.keyspaces().get(keyspaceId)), request.keys().getFirst());
  }

  private static List<SourceGeneration> listSources(
      ClientRequest.ReadPositions request, ClusterImage image) {
    SourceGeneration source = image.sources().get(request.sourceId());
    if (source == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "the source generation with table id %d is retired or does not exist"
              .formatted(request.sourceId()));
    }
    List<SourceGeneration> sources = new ArrayList<>(List.of(source));
    if (request.includesFedGenerations()) {
      source.projectionIds().stream()
          .map(image.sources()::get)
          .filter(Objects::nonNull)
          .forEach(sources::add);
    }
    return sources;
  }

  /**
   * Throws while the shard still serves a version that the next write would not meet. A correction
   * also waits for the end of a switch, whose epoch would make the primary refuse its rows.
   */
  private static void checkVersion(
      ShardState state, SourceGeneration source, boolean isCorrection) {
    ShardTable table = state.findTable(source.id());
    DataVersion version = source.getSealedVersion();
    if ((table != null && table.getVersionId() != version.tableId())
        || (isCorrection && version.state() == DataVersion.State.SWITCHING)) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "%s@%d is switching to data version %d"
              .formatted(source.definition().name(), source.number(), version.number()));
    }
  }

  private static RowPosition findGreatest(
      ShardState state, List<SourceGeneration> sources, byte[] key) {
    RowPosition greatest = RowPosition.ABSENT;
    for (SourceGeneration source : sources) {
      byte[] row = state.findRow(source.id(), key);
      if (row != null) {
        RowPosition position = RowPosition.read(row, 0, row.length);
        greatest = position.compareTo(greatest) > 0 ? position : greatest;
      }
    }
    return greatest;
  }

  private static int getShardId(Keyspace keyspace, byte[] key) {
    return keyspace.getShardId(KeyHash.compute(key, 0, key.length));
  }
}
