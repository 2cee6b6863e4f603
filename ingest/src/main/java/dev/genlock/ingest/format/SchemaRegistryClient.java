package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.json.JsonCodec;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Fetches schemas from a registry with Confluent's REST API. Not thread-safe. */
public final class SchemaRegistryClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_REPLY_BYTES = 16 << 20;
  private static final int MAX_REFERENCE_COUNT = 1000;
  private static final int SCHEMA_NOT_FOUND = 40403;

  private final String baseUrl;
  private final HttpClient http;
  private final Supplier<Map<String, String>> headers;
  private boolean hasFetchedSchema;

  /** {@code headers} is called for each request, so that it can renew a token. */
  public SchemaRegistryClient(
      URI url, @Nullable SSLContext sslContext, Supplier<Map<String, String>> headers) {
    baseUrl = url.toString().replaceFirst("/+$", "");
    this.headers = headers;
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
    http = (sslContext == null ? builder : builder.sslContext(sslContext)).build();
  }

  /** Throws INVALID_ARGUMENT for an unknown id, and {@link SchemaRegistryException} otherwise. */
  RegisteredSchema fetchSchema(int id) {
    String path = "/schemas/ids/" + id;
    HttpResponse<byte[]> response = sendRequest(path);
    // Any other 404 may come from a mistyped URL, for which no record must be rejected.
    if (response.statusCode() == 404
        && (hasFetchedSchema
            || parseBody(response).path("error_code").asInt(0) == SCHEMA_NOT_FOUND)) {
      throw invalidArgument("the schema registry has no schema with id " + id);
    }
    JsonNode schema = parseSchema(path, response);
    hasFetchedSchema = true;
    SequencedMap<String, String> references = new LinkedHashMap<>();
    fetchReferences(schema, references, new HashSet<>());
    String type = schema.path("schemaType").asString("");
    for (RecordFormat format : RecordFormat.values()) {
      if (format.name().equals(type.isEmpty() ? "AVRO" : type)) {
        return new RegisteredSchema(format, schema.path("schema").asString(), references);
      }
    }
    throw createException(path, "unknown schemaType " + type, false, null);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private void fetchReferences(JsonNode schema, Map<String, String> texts, Set<String> seenNames) {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asString("");
      String path =
          "/subjects/%s/versions/%d?deleted=true"
              .formatted(
                  URLEncoder.encode(reference.path("subject").asString(""), UTF_8)
                      .replace("+", "%20"),
                  reference.path("version").asInt(0));
      if (seenNames.add(name)) {
        if (seenNames.size() > MAX_REFERENCE_COUNT) {
          throw createException(
              path, "more than " + MAX_REFERENCE_COUNT + " references", false, null);
        }
        JsonNode referenced = parseSchema(path, sendRequest(path));
        fetchReferences(referenced, texts, seenNames);
        texts.put(name, referenced.path("schema").asString());
      }
    }
  }

  private JsonNode parseSchema(String path, HttpResponse<byte[]> response) {
    JsonNode body = parseBody(response);
    int status = response.statusCode();
    if (status != 200) {
      String problem = ("status " + status + " " + body.path("message").asString("")).strip();
      throw createException(path, problem, status >= 500 || status == 408 || status == 429, null);
    } else if (!body.path("schema").isString()) {
      throw createException(path, "the reply has no field schema", false, null);
    }
    return body;
  }

  private static JsonNode parseBody(HttpResponse<byte[]> response) {
    try {
      return JsonCodec.getMapper().readTree(response.body());
    } catch (JacksonException error) {
      return JsonCodec.getMapper().missingNode();
    }
  }

  private HttpResponse<byte[]> sendRequest(String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path)).timeout(TIMEOUT);
    try {
      headers.get().forEach(request::header);
    } catch (RuntimeException error) {
      throw createException(path, "cannot get a token: " + error.getMessage(), true, error);
    }
    try {
      return http.send(
          request.build(),
          HttpResponse.BodyHandlers.limiting(
              HttpResponse.BodyHandlers.ofByteArray(), MAX_REPLY_BYTES));
    } catch (IOException error) {
      boolean retryable = true;
      for (Throwable cause = error; cause != null; cause = cause.getCause()) {
        retryable &= !(cause instanceof CertificateException);
      }
      throw createException(path, error.toString(), retryable, error);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw createException(path, "interrupted", false, error);
    }
  }

  private SchemaRegistryException createException(
      String path, String problem, boolean retryable, @Nullable Throwable cause) {
    return new SchemaRegistryException(
        "cannot fetch %s%s: %s".formatted(baseUrl, path, problem), retryable, cause);
  }
}
