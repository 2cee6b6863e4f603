import dev.feast.FeastClient;
import dev.feast.Row;
import dev.feast.SecurityConfig;
import io.grpc.CallCredentials;
import io.grpc.Metadata;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/** Reads through Feast's Java client. Arguments: port, CA file, token file. */
public final class CallJavaClient {
  public static void main(String[] arguments) throws Exception {
    SecurityConfig security =
        SecurityConfig.newBuilder()
            .setTLSEnabled(true)
            .setCertificatePath(Optional.of(arguments[1]))
            .setCredentials(
                Optional.of(new BearerToken(Files.readString(Path.of(arguments[2])).strip())))
            .build();
    try (FeastClient client =
        FeastClient.createSecure("localhost", Integer.parseInt(arguments[0]), security)) {
      System.out.println("version " + client.getFeastServingInfo().getVersion());
      List<Row> rows =
          client.getOnlineFeatures(
              List.of("courier_features:trips", "courier_features:vehicle", "weather:rain"),
              LongStream.of(1, 2, 3, 99).mapToObj(id -> Row.create().set("courier_id", id)).toList());
      for (Row row : rows) {
        System.out.printf(
            "%s %s %s %s %s%n",
            row.getLong("courier_id"),
            row.getStatus("trips"),
            row.getLong("trips"),
            row.getString("vehicle"),
            row.getDouble("rain"));
      }
    }
  }

  private static final class BearerToken extends CallCredentials {
    private final String token;

    BearerToken(String token) {
      this.token = token;
    }

    @Override
    public void applyRequestMetadata(RequestInfo info, Executor executor, MetadataApplier applier) {
      Metadata headers = new Metadata();
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
      applier.apply(headers);
    }

    @Override
    public void thisUsesUnstableApi() {}
  }
}
