package dev.genlock.cli.command;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.image.Address;
import dev.genlock.harness.cluster.ClusterOptions;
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

  /**
   * Returns the default options with this command's credentials, for {@code GenlockClient.connect}.
   */
  public ClientOptions getClientOptions() {
    return ClientOptions.DEFAULT.withCredentials(getClient().getCredentials());
  }

  /** Returns the store nodes' client addresses, for {@code GenlockClient.connect}. */
  public List<Address> fetchStoreAddresses() {
    return getClient()
        .get("/v1/cluster")
        .path("store_nodes")
        .valueStream()
        .map(node -> Address.parse(node.path("address").asString()))
        .toList();
  }
}
