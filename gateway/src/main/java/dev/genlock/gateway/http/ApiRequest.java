package dev.genlock.gateway.http;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.util.TimeoutMode;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.security.Principal;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A complete request. Its getters throw INVALID_ARGUMENT, naming the parameter and its value. */
public final class ApiRequest {
  private static final int MAX_HEADER_LENGTH = 128;
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final ServiceRequestContext context;
  private final RequestHeaders headers;
  private final byte[] body;
  private final MemoryBudget.Reservation reservation;

  ApiRequest(ServiceRequestContext context, byte[] body, MemoryBudget.Reservation reservation) {
    this.context = context;
    headers = context.request().headers();
    this.body = body;
    this.reservation = reservation;
  }

  /** Returns a required field of a parsed body, after checking that it has no null elements. */
  public static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw invalidArgument("the required field " + name + " is missing or null");
    }
    checkElements(name, value);
    return value;
  }

  /** Checks that an optional list or map of a parsed body has no null elements. */
  public static void checkElements(String name, @Nullable Object value) {
    Object elements = value instanceof Map<?, ?> map ? map.values() : value;
    if (elements instanceof Collection<?> collection
        && collection.stream().anyMatch(Objects::isNull)) {
      throw invalidArgument("field " + name + " contains null");
    }
  }

  public Principal getPrincipal() {
    return Authentication.getPrincipal(context);
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(context.pathParam(name), name);
  }

  public int getPathInteger(String name) {
    return (int) parseInteger(name, getPathParameter(name), Integer.MAX_VALUE);
  }

  public long getPathLong(String name) {
    return parseInteger(name, getPathParameter(name), Long.MAX_VALUE);
  }

  /** Returns the generation in the path parameters {@code name} and {@code generation}. */
  public GenerationName getGeneration() {
    return new GenerationName(getPathParameter("name"), getPathInteger("generation"));
  }

  public List<String> getParameters(String name) {
    return context.queryParams().getAll(name);
  }

  public @Nullable String findParameter(String name) {
    List<String> values = getParameters(name);
    if (values.size() > 1) {
      throw invalidArgument("parameter " + name + " is repeated: " + formatValue(values));
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  public @Nullable Long findInteger(String name, long maximum) {
    String text = findParameter(name);
    return text == null ? null : parseInteger(name, text, maximum);
  }

  /** Returns the parameters dry_run and expect_epoch, and the two headers of a change. */
  public AdminOptions getAdminOptions() {
    String dryRun = Objects.requireNonNullElse(findParameter("dry_run"), "false");
    if (!dryRun.equalsIgnoreCase("true") && !dryRun.equalsIgnoreCase("false")) {
      throw invalidArgument("dry_run is " + formatValue(dryRun) + "; expected true or false");
    }
    AdminOptions options =
        new AdminOptions(
            findIdempotencyKey(headers),
            getCaller(),
            Boolean.parseBoolean(dryRun),
            findInteger("expect_epoch", Long.MAX_VALUE));
    String timeoutText = findParameter("timeout");
    if (timeoutText != null) {
      Duration timeout = AdminOptions.parseTimeout(timeoutText);
      options = options.withTimeout(timeout);
      context.setRequestTimeout(TimeoutMode.EXTEND, timeout);
    }
    return AccessPolicy.restrictOptions(getPrincipal(), options);
  }

  /** Reserves heap for the parsed body and {@code replyBytes} more, or throws OVERLOADED. */
  public void reserveMemory(long replyBytes) {
    reservation.growTo(Router.estimateHeapBytes(body.length) + replyBytes);
  }

  /** Reserves {@code byteCount} bytes beyond the estimate, or throws OVERLOADED. */
  public void addMemory(long byteCount) {
    reservation.addBytes(byteCount);
  }

  public MemoryBudget.Reservation getMemory() {
    return reservation;
  }

  public @Nullable String findAuthorization() {
    return headers.get("Authorization");
  }

  public String getUserAgent() {
    return headers.get("User-Agent", "");
  }

  public byte[] getBody() {
    return body;
  }

  public String getBodyText() {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(getBody())).toString();
    } catch (CharacterCodingException e) {
      throw invalidArgument("the body is not UTF-8");
    }
  }

  /** Parses the body as JSON whatever its Content-Type. An empty body is an empty object. */
  public <T> T parseBody(Class<T> type) {
    return JsonCodec.read(body.length == 0 ? EMPTY_OBJECT : getBody(), type);
  }

  /** Rejects unknown query parameters, so that a misspelled dry_run does not apply a change. */
  void checkParameters(List<String> allowed) {
    for (String name : context.queryParams().names()) {
      if (!allowed.contains(name)) {
        throw invalidArgument(
            "unknown parameter " + formatValue(name) + "; this route accepts " + allowed);
      }
    }
  }

  private String getCaller() {
    String caller = findHeader(headers, "Genlock-Caller");
    if (caller == null) {
      return AdminOptions.DEFAULT.caller();
    }
    try {
      return URLDecoder.decode(caller, UTF_8).replaceAll("\\p{Cntrl}", " ");
    } catch (IllegalArgumentException e) {
      throw invalidArgument("Genlock-Caller " + formatValue(caller) + " is not URL-encoded");
    }
  }

  public static @Nullable String findIdempotencyKey(RequestHeaders headers) {
    return findHeader(headers, "Idempotency-Key");
  }

  private static @Nullable String findHeader(RequestHeaders headers, String name) {
    String value = headers.get(name);
    if (value != null && (value.isEmpty() || value.length() > MAX_HEADER_LENGTH)) {
      throw invalidArgument(
          "%s has %d characters; expected 1 to %d"
              .formatted(name, value.length(), MAX_HEADER_LENGTH));
    }
    return value;
  }

  private static long parseInteger(String name, String text, long maximum) {
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > maximum) {
      throw invalidArgument(
          "%s is %s; expected an integer from 0 to %d".formatted(name, formatValue(text), maximum));
    }
    return Long.parseLong(text);
  }
}
