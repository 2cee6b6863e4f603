import dev.genlock.client.FeatureBatch;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes rows or reads vectors with the Java client, as JSON on standard input asks. Each scalar is
 * a string there, and reaches the client as the Java type of its column.
 */
public final class JavaInterface {
  record Request(
      String stores,
      String source,
      Map<String, String> types,
      List<Map<String, Object>> rows,
      String deployment,
      String manifest) {}

  public static void main(String[] arguments) throws Exception {
    Request request = JsonCodec.getMapper().readValue(System.in.readAllBytes(), Request.class);
    try (GenlockClient client = GenlockClient.connect(request.stores())) {
      if (request.source() != null) {
        writeRows(client.openWriter(request.source(), 1, null), request);
      } else {
        System.out.write(JsonCodec.getMapper().writeValueAsBytes(readVectors(client, request)));
        System.out.flush();
      }
    }
  }

  private static void writeRows(SourceWriter writer, Request request) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (Map<String, Object> texts : request.rows()) {
      Map<String, Object> row = new HashMap<>();
      texts.forEach((name, text) -> row.put(name, parseValue(request.types().get(name), text)));
      rows.add(row);
    }
    writer.write(rows);
  }

  private static Object parseValue(String type, Object value) {
    if (value instanceof List<?> elements) {
      String elementType = type.substring("list<".length(), type.length() - 1);
      return elements.stream().map(element -> parseValue(elementType, element)).toList();
    }
    if (!(value instanceof String text)) {
      return null;
    }
    return switch (type) {
      case "bool" -> Boolean.valueOf(text);
      case "int32" -> Integer.valueOf(text);
      case "int64" -> Long.valueOf(text);
      case "float32" -> Float.valueOf((float) Double.parseDouble(text));
      case "float64" -> Double.valueOf(text);
      case "bytes" -> Base64.getDecoder().decode(text);
      case "timestamp" -> Instant.parse(text);
      default -> text;
    };
  }

  /** The result has the form of the HTTP API's reply. */
  private static Object readVectors(GenlockClient client, Request request) {
    FeatureBatch batch =
        client
            .openReader(
                request.deployment(),
                client.callAdmin(new AdminRequest.GetManifest(request.manifest())))
            .getVectors(request.rows());
    List<Object> vectors = new ArrayList<>();
    for (int index = 0; index < batch.getVectorCount(); index++) {
      List<Object> values = new ArrayList<>();
      for (int feature = 0; feature < batch.getFeatureCount(); feature++) {
        values.add(formatValue(batch.getVector(index).getValue(feature)));
      }
      vectors.add(Map.of("values", values));
    }
    return Map.of("vectors", vectors);
  }

  private static Object formatValue(Object value) {
    return switch (value) {
      case null -> null;
      case List<?> elements -> elements.stream().map(JavaInterface::formatValue).toList();
      case Float number -> Double.toString(number);
      case Double number -> number.toString();
      case Instant time -> time.toString();
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      default -> value;
    };
  }
}
