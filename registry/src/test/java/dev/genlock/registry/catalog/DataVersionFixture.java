package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.profile.VersionProfile;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.control.NodeMessage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The steps of replace loads and rollbacks of data, with the reports that primaries would send. */
abstract class DataVersionFixture extends CatalogFixture {
  static final AdminOptions LOADER = AdminOptions.DEFAULT.withCaller("loader");

  static AdminRequest.BeginReplace createReplace(int generation, Instant asOf) {
    return new AdminRequest.BeginReplace(
        "stats", generation, asOf, asOf, 10, 0, null, List.of("a.csv"));
  }

  /** Begins and seals a load, which is then MERGING. */
  DataChangeReply stageReplace(int generation, Instant asOf) {
    int changeId = call(createReplace(generation, asOf), LOADER).changeId();
    return call(new AdminRequest.SealReplace("stats", generation, changeId, 10));
  }

  DataChangeReply replace(int generation, Instant asOf) {
    return finishChange(stageReplace(generation, asOf));
  }

  DataChangeReply rollBackSource(int generation, Integer to) {
    return finishChange(call(new AdminRequest.RollBackSource("stats", generation, to)));
  }

  DataChangeReply finishChange(DataChangeReply change) {
    reportAllShards();
    reportAllShards();
    DataChangeReply result = fetchChange(change);
    assertThat(result.state()).isEqualTo(DataChangeReply.State.SERVED);
    return result;
  }

  DataChangeReply fetchChange(DataChangeReply change) {
    int generation = GenerationName.parse(change.generations().getFirst().source()).number();
    return call(new AdminRequest.GetDataChange("stats", generation, change.changeId()));
  }

  /** Returns a report of each shard for each staged version. Each shard has 10 fresh rows. */
  List<NodeMessage.DataVersionReady> createReports(int deletedRowCount) {
    List<NodeMessage.DataVersionReady> reports = new ArrayList<>();
    for (SourceGeneration source : host.getImage().sources().values()) {
      DataVersion staged = source.findStagedVersion();
      if (staged != null) {
        for (int shardId : host.getImage().keyspaces().get(source.keyspaceId()).shardIds()) {
          reports.add(
              new NodeMessage.DataVersionReady(
                  shardId,
                  staged.tableId(),
                  staged.stateEpoch(),
                  10,
                  10,
                  deletedRowCount,
                  deletedRowCount,
                  0,
                  VersionProfile.EMPTY));
        }
      }
    }
    return reports;
  }

  void sendReports(List<NodeMessage.DataVersionReady> reports) {
    reports.forEach(host.catalog::onDataVersionReady);
    host.loop.runForMillis(0);
  }

  void reportAllShards() {
    sendReports(createReports(0));
  }

  /** Returns text such as {@code 2 SERVED} for each data version, the newest first. */
  List<String> listVersions(int generation) {
    return call(new AdminRequest.GetDataVersions("stats", generation)).versions().stream()
        .map(version -> version.version() + " " + version.state())
        .toList();
  }

  int getServedNumber(int generation) {
    return findSource(generation).getServedVersion().number();
  }
}
