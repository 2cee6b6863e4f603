package dev.genlock.ingest.load;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.SealLoadReply;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A source generation in a cluster, reached through a client that the caller owns. */
public final class ClusterLoadTarget implements LoadTarget {
  private final GenlockClient client;
  private final SourceGeneration source;

  /** Resolves the generation, and refuses a {@code revision} other than the one it declares. */
  public ClusterLoadTarget(GenlockClient client, GenerationName name, @Nullable String revision) {
    this.client = client;
    source = client.openWriter(name.name(), name.number(), revision).getSource();
  }

  @Override
  public SourceGeneration getSource() {
    return source;
  }

  @Override
  public long getClusterTimeMicros() {
    return client.getClusterTimeMicros();
  }

  @Override
  public void checkCapacity(long keyCount, long byteCount) {
    client.callAdmin(
        new AdminRequest.BeginLoad(
            source.definition().name(), source.number(), keyCount, byteCount));
  }

  @Override
  public CompletableFuture<Void> writeBlock(byte[] rowBlock) {
    return client.writeBlockAsync(source.keyspaceId(), rowBlock, WriteKind.LOAD, null);
  }

  @Override
  public void scanRows(Consumer<byte[]> consumer) {
    client.scan(source.keyspaceId(), source.id(), consumer);
  }

  @Override
  public SealLoadReply sealLoad(AdminRequest.SealLoad request) {
    return client.callAdmin(
        request, AdminOptions.DEFAULT.withCaller(System.getProperty("user.name")));
  }
}
