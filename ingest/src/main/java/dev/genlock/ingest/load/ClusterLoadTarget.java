package dev.genlock.ingest.load;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriteResult;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.SealLoadReply;
import dev.genlock.protocol.admin.SourceReply;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A source generation in a cluster, reached through a client that the caller owns. */
public final class ClusterLoadTarget implements LoadTarget {
  private final GenlockClient client;
  private final SourceWriter writer;
  private final SourceGeneration source;
  private final AdminOptions options =
      AdminOptions.DEFAULT.withCaller(System.getProperty("user.name"));

  /** Resolves the generation, and refuses a {@code revision} other than the one it declares. */
  public ClusterLoadTarget(GenlockClient client, GenerationName name, @Nullable String revision) {
    Names.checkWholeSource(name.name());
    this.client = client;
    writer = client.openWriter(name.name(), name.number(), revision);
    source = writer.getSource();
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
  public void checkCapacity(long keyCount, long byteCount, byte[] sampleRows) {
    client.callAdmin(
        new AdminRequest.BeginLoad(
            source.definition().name(), source.number(), keyCount, byteCount, sampleRows));
  }

  @Override
  public List<Integer> listOlderGenerations() {
    if (source.projectionIds().isEmpty()) {
      return List.of();
    }
    return fetchGeneration(source.number()).allGenerations().reversed().stream()
        .filter(number -> number < source.number())
        .toList();
  }

  @Override
  public @Nullable SourceGeneration findFedSource(int number) {
    SourceReply older = fetchGeneration(number);
    if (older.retired()) {
      return null;
    }
    SourceGeneration fed =
        client.openWriter(getSourceName(), number, older.definition().revision()).getSource();
    return source.projectionIds().contains(fed.id()) ? fed : null;
  }

  private SourceReply fetchGeneration(int number) {
    return client.callAdmin(new AdminRequest.GetSource(getSourceName(), number));
  }

  private String getSourceName() {
    return Names.removeGroupingSuffix(source.definition().name());
  }

  @Override
  public void scanRows(SourceGeneration scanned, Predicate<byte[]> consumer) {
    client.getBulkClient().scanWhile(scanned.keyspaceId(), scanned.id(), consumer);
  }

  @Override
  public void previewRequest(AdminRequest<?> request) {
    client.callAdmin(request, options.withDryRun(true));
  }

  @Override
  public CompletableFuture<WriteResult> writeBlock(byte[] rowBlock, BitSet omittedCopies) {
    return writer.writeBlockAsync(rowBlock, omittedCopies, new WriteMode(WriteKind.LOAD, null));
  }

  @Override
  public StagedVersion beginReplace(AdminRequest.BeginReplace request) {
    ReplaceLoad load = client.getDataVersionClient().beginReplace(writer, request, options);
    return new StagedVersion() {
      @Override
      public CompletableFuture<WriteResult> writeBlock(byte[] rowBlock, BitSet omittedCopies) {
        return load.writeBlockAsync(rowBlock, omittedCopies);
      }

      @Override
      public DataChangeReply seal() {
        return load.seal();
      }

      @Override
      public void close() {
        load.close();
      }
    };
  }

  @Override
  public SealLoadReply sealLoad(AdminRequest.SealLoad request) {
    return client.callAdmin(request, options);
  }
}
