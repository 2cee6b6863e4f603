package dev.genlock.cli.cluster;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.TextTable;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.admin.KeyspacesReply;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that show and change the shard counts of keyspaces. */
@Command(
    name = "keyspace",
    description = "List keyspaces, or change the shards and caches of one.",
    subcommands = {
      KeyspaceCommand.ListKeyspaces.class,
      KeyspaceCommand.Reshard.class,
      KeyspaceCommand.Pin.class
    })
public final class KeyspaceCommand {
  @Command(name = "list", description = "Show each keyspace's shard count and running reshard.")
  static final class ListKeyspaces extends GatewayCommand {
    @Override
    protected void execute() {
      printReply(
          getGateway().get("/v1/keyspaces"), KeyspacesReply.class, ListKeyspaces::formatKeyspaces);
    }

    private static String formatKeyspaces(KeyspacesReply reply) {
      TextTable table = new TextTable("ID", "ENTITIES", "SHARDS", "READERS", "PIN", "RESHARD");
      for (KeyspacesReply.Entry keyspace : reply.keyspaces()) {
        table.addRow(
            keyspace.id(),
            String.join(",", keyspace.entities()),
            keyspace.shardCount(),
            keyspace.readerCount()
                + (keyspace.delayed() ? " delayed" : "")
                + (keyspace.cellCount() == 0 ? "" : ", " + keyspace.cellCount() + " cells"),
            keyspace.pin() == null ? null : keyspace.pin().describe(),
            keyspace.reshardPhase() == null
                ? formatFailure(keyspace.reshardFailure())
                : keyspace.reshardPhase() + ", to " + keyspace.targetShardCount() + " shards");
      }
      return table.isEmpty() ? "No keyspaces." : table.toString();
    }

    private static @Nullable String formatFailure(@Nullable String reason) {
      return reason == null ? null : "cancelled: " + reason;
    }
  }

  @Command(
      name = "reshard",
      description =
          "Start to copy a keyspace to new shards, or cancel that. 'genlock keyspace list' shows the phase.")
  static final class Reshard extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The keyspace's id.")
    int keyspaceId;

    @ArgGroup(multiplicity = "1")
    Action action = new Action();

    static final class Action {
      @Option(names = "--shards", paramLabel = "N", description = "The new shard count.")
      int shardCount;

      @Option(names = "--cancel", description = "Abandon a reshard that has not switched.")
      boolean cancel;
    }

    @Override
    protected void execute() {
      String path = "/v1/keyspaces/" + keyspaceId + "/reshard";
      if (action.cancel) {
        runChange(path, Map.of("cancel", true), "cancel the reshard of keyspace " + keyspaceId);
      } else {
        runChange(
            path,
            Map.of("shard_count", action.shardCount),
            "start to reshard keyspace %d to %d shards".formatted(keyspaceId, action.shardCount));
      }
    }
  }

  @Command(
      name = "pin",
      description =
          "Fix a keyspace's shard count, its caches or both. The registry chooses what is omitted, so no option removes the pin.")
  static final class Pin extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The keyspace's id.")
    int keyspaceId;

    @Option(names = "--shards", paramLabel = "N", description = "The shard count.")
    @Nullable Integer shardCount;

    @Option(
        names = "--caches",
        paramLabel = "MODE",
        description = "all_nodes, delayed, cells, hot_shards or none.")
    @Nullable CacheMode cacheMode;

    @Override
    protected void execute() {
      Map<String, Object> body = new HashMap<>();
      if (shardCount != null) {
        body.put("shard_count", shardCount);
      }
      if (cacheMode != null) {
        body.put("cache_mode", cacheMode);
      }
      runChange(
          "/v1/keyspaces/" + keyspaceId + "/pin",
          body,
          "give keyspace %d %s"
              .formatted(keyspaceId, new Keyspace.Pin(shardCount, cacheMode).describe()));
    }
  }
}
