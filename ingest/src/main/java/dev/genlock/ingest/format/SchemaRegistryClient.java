package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.json.JsonCodec;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Fetches schemas from a registry with Confluent's REST API. Not thread-safe. */
public final class SchemaRegistryClient implements SchemaLookup, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_REPLY_BYTES = 16 << 20;
  private static final int MAX_REFERENCE_COUNT = 1000;
  private static final int SCHEMA_NOT_FOUND = 40403;

  /** How long a replica of the registry may lack a schema that a producer already uses. */
  private static final Duration UNKNOWN_ID_TIMEOUT = Duration.ofSeconds(30);

  /** How long the records of an unknown id cause no second wait. */
  private static final Duration UNKNOWN_ID_RETENTION = Duration.ofMinutes(10);

  private final String baseUrl;
  private final HttpClient http;
  private final Supplier<Map<String, String>> headers;
  private final LongSupplier nanoClock;
  private final Map<Integer, Long> unknownSinceNanos = new HashMap<>();

  /** {@code headers} is called for each request, so that it can renew a token. */
  public SchemaRegistryClient(
      URI url, @Nullable SSLContext sslContext, Supplier<Map<String, String>> headers) {
    this(url, sslContext, headers, System::nanoTime);
  }

  SchemaRegistryClient(
      URI url,
      @Nullable SSLContext sslContext,
      Supplier<Map<String, String>> headers,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    baseUrl = url.toString().replaceFirst("/+$", "");
    this.headers = headers;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .connectTimeout(TIMEOUT);
    http = (sslContext == null ? builder : builder.sslContext(sslContext)).build();
  }

  /**
   * Throws INVALID_ARGUMENT for an id that stays unknown, and {@link SchemaRegistryException}
   * otherwise. The registry needs {@code subject} to find an id outside its default context.
   */
  @Override
  public RegisteredSchema fetchSchema(int id, String subject) {
    String path = "/schemas/ids/" + id + "?subject=" + encodeSubject(subject);
    // Any other outcome, such as an outage, ends the time for which the id has been unknown.
    Long sinceNanos = unknownSinceNanos.remove(id);
    HttpResponse<byte[]> response = sendRequest(path);
    // A 404 without this code comes from a proxy or a mistyped URL.
    if (response.statusCode() == 404
        && parseBody(response).path("error_code").asInt(0) == SCHEMA_NOT_FOUND
        && (id <= 0 || recordUnknownId(id, sinceNanos) >= UNKNOWN_ID_TIMEOUT.toNanos())) {
      throw id <= 0
          ? invalidArgument("the schema id is not positive")
          : new UnknownSchemaException(id);
    }
    JsonNode schema = parseSchema(path, response);
    SequencedMap<String, String> references = new LinkedHashMap<>();
    fetchReferences(schema, references, new HashSet<>());
    String type = schema.path("schemaType").asString("");
    for (RecordFormat format : RecordFormat.values()) {
      if (format.name().equals(type.isEmpty() ? "AVRO" : type)) {
        return new RegisteredSchema(
            format, schema.path("schema").asString(), references, new SchemaRules(id, schema));
      }
    }
    throw createException(path, "unknown schemaType " + type, false, null);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  /** Returns the nanoseconds for which every reply has reported {@code id} as unknown. */
  private long recordUnknownId(int id, @Nullable Long sinceNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (sinceNanos != null) {
      unknownSinceNanos.put(id, sinceNanos);
    }
    unknownSinceNanos.values().removeIf(since -> nowNanos - since > UNKNOWN_ID_RETENTION.toNanos());
    return nowNanos - unknownSinceNanos.computeIfAbsent(id, _ -> nowNanos);
  }

  private static String encodeSubject(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  /** A subject without the prefix {@code :.CONTEXT:} is in the context of {@code parentSubject}. */
  private static String qualifySubject(String subject, String parentSubject) {
    return subject.startsWith(":.") || !parentSubject.startsWith(":.")
        ? subject
        : parentSubject.substring(0, parentSubject.indexOf(':', 1) + 1) + subject;
  }

  private void fetchReferences(JsonNode schema, Map<String, String> texts, Set<String> seenNames) {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asString("");
      String subject =
          qualifySubject(
              reference.path("subject").asString(""), schema.path("subject").asString(""));
      String path =
          "/subjects/%s/versions/%s?deleted=true"
              .formatted(encodeSubject(subject), reference.path("version").asInt(0));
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
      throw createException(
          path, problem, status >= 500 || status == 404 || status == 408 || status == 429, null);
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
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path));
    try {
      headers.get().forEach(request::header);
    } catch (RuntimeException error) {
      throw createException(path, "cannot get a token: " + error.getMessage(), true, error);
    }
    // HttpRequest.timeout would end at the reply's headers, and leave its body without a deadline.
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(
            request.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofByteArray(), MAX_REPLY_BYTES));
    try {
      return response.get(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException error) {
      throw createException(
          path, "no complete reply within " + TIMEOUT.toSeconds() + " s", true, error);
    } catch (ExecutionException error) {
      boolean retryable = true;
      for (Throwable cause = error; cause != null; cause = cause.getCause()) {
        retryable &= !(cause instanceof CertificateException);
      }
      throw createException(path, String.valueOf(error.getCause()), retryable, error);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw createException(path, "interrupted", false, error);
    } finally {
      response.cancel(true);
    }
  }

  private SchemaRegistryException createException(
      String path, String problem, boolean retryable, @Nullable Throwable cause) {
    return new SchemaRegistryException(
        "cannot fetch %s%s: %s".formatted(baseUrl, path, problem), retryable, cause);
  }
}
