package dev.genlock.cli.command;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.Address;
import dev.genlock.launcher.cluster.ClusterOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --url} option, which locates the cluster. */
public final class GatewayOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue =
          "${env:GENLOCK_URL:-http://127.0.0.1:" + ClusterOptions.DEFAULT_BASE_PORT + "}",
      description = "The gateway. Default: GENLOCK_URL, or else ${DEFAULT-VALUE}.")
  private String url;

  private @Nullable GatewayClient client;

  public GatewayClient getClient() {
    if (client == null) {
      client = new GatewayClient(url);
    }
    return client;
  }

  /** Connects to the store nodes that the gateway lists, with this command's credentials. */
  public GenlockClient connectToStores() {
    List<Address> addresses =
        getClient()
            .get("/v1/cluster")
            .path("store_nodes")
            .valueStream()
            .map(node -> Address.parse(node.path("address").asString()))
            .toList();
    return GenlockClient.connect(
        addresses, ClientOptions.DEFAULT.withCredentials(getClient().getCredentials()));
  }
}
