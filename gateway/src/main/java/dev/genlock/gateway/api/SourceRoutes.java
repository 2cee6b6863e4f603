package dev.genlock.gateway.api;

import static dev.genlock.gateway.api.AdminRoutes.SOURCE_PATH;
import static dev.genlock.gateway.http.ApiRequest.requireField;

import dev.genlock.client.CorrectionToken;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.write.WriterCache;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The routes that write to a source generation: pushes, writer sessions and loads. The caller holds
 * a session's token, so consecutive calls may go to different gateways.
 */
public final class SourceRoutes {
  private static final String WRITER_PATH = SOURCE_PATH + "/writers/{writer}";

  private record RowsBody(
      List<Map<String, Object>> rows,
      @Nullable String revision,
      @Nullable Long token,
      boolean overwrite,
      boolean prepare,
      @Nullable String correctionToken) {}

  private record PreparedCorrection(String correctionToken) {}

  private record OpenBody(@Nullable String revision, @Nullable String input) {}

  private record CloseBody(Long token) {}

  private record CheckpointBody(
      Long token,
      @Nullable Map<String, Long> positions,
      @Nullable String watermark,
      @Nullable List<AdminRequest.SkippedPositions> skipped,
      long rejectedRecordCount,
      @Nullable String lastRejection,
      @Nullable Long sequence,
      @Nullable String completeSince) {}

  private record BeginLoadBody(Long rowCount, long byteCount) {}

  private record SealLoadBody(
      Long rowCount,
      Long expectedRowCount,
      @Nullable String asOf,
      @Nullable String newestEventTime,
      boolean full,
      @Nullable String completeSince) {}

  private final GenlockClient client;
  private final WriterCache writers;

  public SourceRoutes(GenlockClient client, WriterCache writers) {
    this.client = client;
    this.writers = writers;
  }

  public void register(Router adminRouter) {
    Router router = adminRouter.allowAnyRole();
    addRowsRoute(router, SOURCE_PATH + "/rows", ClientRequest.WriteKind.PUSH);
    router.addChange(WRITER_PATH + "/open", this::openWriter);
    addRowsRoute(router, WRITER_PATH + "/rows", ClientRequest.WriteKind.SESSION);
    router.addChange(WRITER_PATH + "/checkpoint", this::checkpointWriter);
    router.addChange(WRITER_PATH + "/close", this::closeWriter);
    router.addChange(SOURCE_PATH + "/load/begin", this::beginLoad);
    addRowsRoute(router, SOURCE_PATH + "/load/rows", ClientRequest.WriteKind.LOAD);
    router.addChange(SOURCE_PATH + "/load/seal", this::sealLoad);
    addRowsRoute(router, DataVersionRoutes.CHANGE_PATH + "/rows", ClientRequest.WriteKind.REPLACE);
  }

  private void addRowsRoute(Router router, String path, ClientRequest.WriteKind kind) {
    router.addPost(path, List.of("dry_run"), request -> writeRows(request, kind));
  }

  /** Returns the generation in the path, which the caller must be permitted to write. */
  static GenerationName authorizeSource(ApiRequest request) {
    GenerationName source = request.getGeneration();
    request.getPrincipal().checkWrite(source.name(), source.number());
    return source;
  }

  private Object writeRows(ApiRequest request, ClientRequest.WriteKind kind) {
    GenerationName source = authorizeSource(request);
    request.getMemory().markAsWrite();
    AdminOptions options = request.getAdminOptions();
    RowsBody body = request.parseBody(RowsBody.class);
    List<Map<String, Object>> rows = requireField("rows", body.rows());
    if (body.overwrite() && kind != ClientRequest.WriteKind.PUSH) {
      throw GenlockException.invalidArgument(
          "field overwrite applies only to " + SOURCE_PATH + "/rows");
    }
    if ((body.prepare() || body.correctionToken() != null)
        && (!body.overwrite() || (body.prepare() && body.correctionToken() != null))) {
      throw GenlockException.invalidArgument(
          "fields prepare and correction_token need overwrite, and exclude each other");
    }
    ClientRequest.Writer identity = null;
    if (kind == ClientRequest.WriteKind.SESSION) {
      identity =
          new ClientRequest.Writer(
              request.getPathParameter("writer"), requireField("token", body.token()));
    } else if (body.token() != null) {
      throw GenlockException.invalidArgument(
          "field token applies only to " + WRITER_PATH + "/rows");
    } else if (kind == ClientRequest.WriteKind.REPLACE) {
      // The query keeps the load alive, and makes this client's writes wait for its epoch.
      DataChangeReply change = DataVersionRoutes.fetchChange(client, request).requireNotFailed();
      client.requireEpoch(change.epoch());
      return writers.getWriter(source, body.revision()).writeSnapshotRows(rows, change, options);
    }
    SourceWriter writer = writers.getWriter(source, body.revision());
    if (!body.overwrite()) {
      return writer.write(rows, new WriteMode(kind, identity), options);
    } else if (body.prepare() && !options.dryRun()) {
      return new PreparedCorrection(writer.prepareCorrection(rows, options).toString());
    } else if (body.correctionToken() != null && !options.dryRun()) {
      return writer.writeCorrection(rows, CorrectionToken.parse(body.correctionToken()), options);
    }
    return writer.overwrite(rows, options);
  }

  private Object openWriter(ApiRequest request) {
    GenerationName source = authorizeSource(request);
    OpenBody body = request.parseBody(OpenBody.class);
    // The revision is checked first, so that a mismatched producer does not fence the running one.
    client.openWriter(source.name(), source.number(), body.revision());
    return client.callAdmin(
        new AdminRequest.OpenWriter(
            source.name(), source.number(), request.getPathParameter("writer"), body.input()),
        request.getAdminOptions());
  }

  private Object checkpointWriter(ApiRequest request) {
    GenerationName source = authorizeSource(request);
    CheckpointBody body = request.parseBody(CheckpointBody.class);
    List<AdminRequest.SkippedPositions> skipped =
        requireField("skipped", Objects.requireNonNullElse(body.skipped(), List.of()));
    skipped.forEach(range -> requireField("skipped[].partition", range.partition()));
    return client.callAdmin(
        new AdminRequest.CheckpointWriter(
            source.name(),
            source.number(),
            request.getPathParameter("writer"),
            requireField("token", body.token()),
            requireField("positions", Objects.requireNonNullElse(body.positions(), Map.of())),
            parseTime("watermark", body.watermark()),
            skipped,
            body.rejectedRecordCount(),
            body.lastRejection(),
            body.sequence(),
            parseTime("complete_since", body.completeSince()),
            null,
            null),
        request.getAdminOptions());
  }

  private Object closeWriter(ApiRequest request) {
    GenerationName source = authorizeSource(request);
    long token = requireField("token", request.parseBody(CloseBody.class).token());
    return client.callAdmin(
        new AdminRequest.CloseWriter(
            source.name(), source.number(), request.getPathParameter("writer"), token),
        request.getAdminOptions());
  }

  private Object beginLoad(ApiRequest request) {
    GenerationName source = authorizeSource(request);
    BeginLoadBody body = request.parseBody(BeginLoadBody.class);
    return client.callAdmin(
        new AdminRequest.BeginLoad(
            source.name(),
            source.number(),
            requireField("row_count", body.rowCount()),
            body.byteCount()),
        request.getAdminOptions());
  }

  private Object sealLoad(ApiRequest request) {
    GenerationName source = authorizeSource(request);
    SealLoadBody body = request.parseBody(SealLoadBody.class);
    return client.callAdmin(
        new AdminRequest.SealLoad(
            source.name(),
            source.number(),
            requireField("row_count", body.rowCount()),
            requireField("expected_row_count", body.expectedRowCount()),
            parseTime("as_of", body.asOf()),
            parseTime("newest_event_time", body.newestEventTime()),
            body.full(),
            parseCompleteSince("complete_since", body.completeSince())),
        request.getAdminOptions());
  }

  /** Like {@link #parseTime}, but also accepts {@code beginning}. */
  static @Nullable Instant parseCompleteSince(String field, @Nullable String text) {
    return text == null
        ? null
        : Watermark.parseCompleteSince(
            text, time -> Objects.requireNonNull(parseTime(field, time)));
  }

  static @Nullable Instant parseTime(String field, @Nullable String text) {
    try {
      return text == null ? null : Timestamps.toInstant(Timestamps.parseMicros(text));
    } catch (GenlockException e) {
      throw e.withContext("field " + field);
    }
  }
}
