package dev.genlock.gateway.grpc;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.client.ActiveModel;
import dev.genlock.client.CorrectionToken;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.KeyBatch;
import dev.genlock.client.KeyColumn;
import dev.genlock.client.RequestField;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriteResult;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.GroupingKeys;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTies;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.read.Explainer;
import dev.genlock.gateway.read.FeatureSelection;
import dev.genlock.gateway.read.PreparedRead;
import dev.genlock.gateway.read.ReaderCache;
import dev.genlock.gateway.v1.CancelReshardRequest;
import dev.genlock.gateway.v1.CancelReshardResponse;
import dev.genlock.gateway.v1.DescribeReaderRequest;
import dev.genlock.gateway.v1.DescribeReaderResponse;
import dev.genlock.gateway.v1.EraseKeysRequest;
import dev.genlock.gateway.v1.EraseKeysResponse;
import dev.genlock.gateway.v1.FeatureServiceGrpc;
import dev.genlock.gateway.v1.GetVectorsRequest;
import dev.genlock.gateway.v1.GetVectorsResponse;
import dev.genlock.gateway.v1.ListDataVersionsRequest;
import dev.genlock.gateway.v1.ListDataVersionsResponse;
import dev.genlock.gateway.v1.ReaderId;
import dev.genlock.gateway.v1.RollBackSourceRequest;
import dev.genlock.gateway.v1.RollBackSourceResponse;
import dev.genlock.gateway.v1.WriteRowsRequest;
import dev.genlock.gateway.v1.WriteRowsResponse;
import dev.genlock.gateway.write.WriterCache;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Implements {@code genlock.v1.FeatureService} by converting columns for the Java client. */
public final class FeatureService extends FeatureServiceGrpc.FeatureServiceImplBase {
  private static final String HTTP_READ_PATH = "/v1/packed-vectors";
  private static final int MAX_READ_VALUE_COUNT = 8_000_000;
  private static final int MAX_WRITE_VALUE_COUNT = 1_000_000;

  /** Covers a scalar in the store's reply, in the response and in the encoded frame. */
  private static final long HEAP_BYTES_PER_READ_VALUE = 48;

  /** Covers a boxed value, its map entry and its encoded form. */
  private static final long HEAP_BYTES_PER_WRITTEN_VALUE = 128;

  // The reserved fields of WriteRowsRequest.
  private static final int CORRECTION_ROW_COUNT_FIELD = 8;
  private static final int CORRECTION_EPOCH_FIELD = 9;
  private static final int FINISH_CORRECTION_FIELD = 11;

  private final GenlockClient client;
  private final WriterCache writers;
  private final ReaderCache readers;
  private final GrpcCalls calls;
  private final LoadingCache<FeatureReader, VectorPacker> packers =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(reader -> new VectorPacker(reader.getFeatures()));

  public FeatureService(
      GenlockClient client, ReaderCache readers, WriterCache writers, GrpcCalls calls) {
    this.client = client;
    this.writers = writers;
    this.readers = readers;
    this.calls = calls;
  }

  /** Serves GetVectors over plain HTTP too, which costs Python far less than gRPC. */
  public void register(Router router) {
    router
        .allowAnyRole()
        .addRead(HTTP_READ_PATH, List.of(), MediaType.PROTOBUF, this::prepareHttpRead);
  }

  private @Nullable PreparedRead<byte[]> prepareHttpRead(ApiRequest request, boolean mayBlock) {
    GetVectorsRequest message;
    try {
      message = GetVectorsRequest.parseFrom(request.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw invalidArgument("the body is not a GetVectorsRequest: " + e.getMessage());
    }
    GrpcCalls.Call call =
        new GrpcCalls.Call(request.getPrincipal(), request.getMemory(), System.nanoTime());
    PreparedRead<GetVectorsResponse> read = prepareRead(call, message, mayBlock);
    return read == null ? null : read.convertReply(GetVectorsResponse::toByteArray);
  }

  @Override
  public void describeReader(
      DescribeReaderRequest request, StreamObserver<DescribeReaderResponse> observer) {
    calls.run(observer, call -> createDescription(call, request));
  }

  @Override
  public void getVectors(GetVectorsRequest request, StreamObserver<GetVectorsResponse> observer) {
    calls.runRead(request, observer, call -> mayBlock -> prepareRead(call, request, mayBlock));
  }

  @Override
  public void writeRows(WriteRowsRequest request, StreamObserver<WriteRowsResponse> observer) {
    RequestHeaders headers = ServiceRequestContext.current().request().headers();
    calls.run(observer, call -> saveRows(call, request, headers));
  }

  @Override
  public void writeKeyedRows(WriteRowsRequest request, StreamObserver<WriteRowsResponse> observer) {
    writeRows(request, observer);
  }

  @Override
  public void eraseKeys(EraseKeysRequest request, StreamObserver<EraseKeysResponse> observer) {
    calls.run(observer, call -> ErasureCall.eraseKeys(client, call, request));
  }

  @Override
  public void listDataVersions(
      ListDataVersionsRequest request, StreamObserver<ListDataVersionsResponse> observer) {
    calls.run(observer, call -> DataVersionCalls.listVersions(client, call, request));
  }

  @Override
  public void rollBackSource(
      RollBackSourceRequest request, StreamObserver<RollBackSourceResponse> observer) {
    calls.run(observer, call -> DataVersionCalls.rollBackSource(client, call, request));
  }

  @Override
  public void cancelReshard(
      CancelReshardRequest request, StreamObserver<CancelReshardResponse> observer) {
    calls.run(
        observer,
        call -> {
          call.principal().checkAdmin();
          AdminOptions options = call.createAdminOptions();
          long epoch =
              client
                  .callAdmin(new AdminRequest.CancelReshard(request.getKeyspaceId()), options)
                  .epoch();
          return CancelReshardResponse.newBuilder().setEpoch(epoch).build();
        });
  }

  /** Unless {@code mayBlock}, it returns null if the reader is not cached. */
  private @Nullable FeatureReader findReader(GrpcCalls.Call call, ReaderId id, boolean mayBlock) {
    call.principal().checkRead(id.getDeployment(), id.getManifestId());
    FeatureSelection selection =
        id.getFeaturesCount() == 0
            ? null
            : new FeatureSelection(id.getFeaturesList(), id.getFingerprintsMap());
    return readers.findReader(id.getDeployment(), id.getManifestId(), selection, mayBlock);
  }

  /** Always asks a store node, so that the call's duration bounds the age of its answer. */
  private DescribeReaderResponse.Builder describeActiveModel(ReaderId id) {
    ActiveModel model = client.getActiveModel(id.getDeployment(), id.getManifestId());
    return DescribeReaderResponse.newBuilder()
        .setActiveManifestId(Objects.requireNonNullElse(model.manifestId(), ""))
        .setActiveModel(Objects.requireNonNullElse(model.version(), ""));
  }

  private DescribeReaderResponse createDescription(
      GrpcCalls.Call call, DescribeReaderRequest request) {
    ReaderId id = request.getReader();
    if (request.getActiveManifestOnly()) {
      // This checks the caller's role, and keeps a cached reader open.
      var _ = findReader(call, id, false);
      return describeActiveModel(id).build();
    }
    FeatureReader reader = Objects.requireNonNull(findReader(call, id, true));
    if (!request.getManifestJson().isEmpty()) {
      checkManifest(request.getManifestJson(), reader.getManifest().id());
      // The cached reader stays open after a revocation.
      client.openReader(id.getDeployment(), reader.getManifest()).close();
    }
    DescribeReaderResponse.Builder response =
        describeActiveModel(id)
            .addAllFeatures(packers.get(reader).getDescriptions())
            .setServesHttpReads(true);
    for (KeyColumn key : reader.getKeyColumns()) {
      response.addKeysBuilder().setName(key.name()).setType(key.type().getTypeName());
    }
    for (RequestField field : reader.getRequestFields()) {
      response.addRequestFieldsBuilder().setName(field.name()).setType(field.type().getTypeName());
    }
    return response.build();
  }

  private static void checkManifest(String json, String expectedId) {
    try {
      String id = Manifest.fromJson(json).id();
      if (!id.equals(expectedId)) {
        throw invalidArgument("its id is " + id + ", but manifest_id is " + expectedId);
      }
    } catch (GenlockException e) {
      throw e.withContext("manifest");
    }
  }

  private @Nullable PreparedRead<GetVectorsResponse> prepareRead(
      GrpcCalls.Call call, GetVectorsRequest request, boolean mayBlock) {
    FeatureReader reader = findReader(call, request.getReader(), mayBlock);
    if (reader == null || (request.getExplain() && !mayBlock)) {
      return null;
    }
    long valueCount =
        checkValueCount(
            request.getVectorCount(), reader.countValuesPerVector(), MAX_READ_VALUE_COUNT);
    call.memory().growTo(valueCount * HEAP_BYTES_PER_READ_VALUE);
    KeyBatch keys = KeyColumns.convertKeys(reader, request);
    keys.setRequestId(request.getRequestId().isEmpty() ? null : request.getRequestId());
    Explainer explainer =
        request.getExplain() ? new Explainer(client, reader, keys, call.memory()::addBytes) : null;
    return new PreparedRead<>(
        reader,
        keys,
        call.memory()::addBytes,
        batch -> {
          // The request arrived after it was sent, so the caller's lease ends no later than this
          // one.
          long leaseMicros = Math.max(0, batch.getLeaseEndNanos() - call.arrivalNanos()) / 1000;
          GetVectorsResponse.Builder response =
              packers.get(reader).pack(batch, call.memory()::addBytes);
          if (explainer != null) {
            VectorPacker.packExplanations(explainer.explainBatch(batch), response);
          }
          return response.setLeaseMicros(leaseMicros).build();
        },
        PreparedRead.MAX_COPIED_VALUE_COUNT);
  }

  private WriteRowsResponse saveRows(
      GrpcCalls.Call call, WriteRowsRequest request, RequestHeaders headers) {
    GenerationName source = new GenerationName(request.getSource(), request.getGeneration());
    call.principal().checkWrite(source.name(), source.number());
    checkNotSplitByRelease3(request);
    long valueCount =
        checkValueCount(request.getRowCount(), request.getColumnsCount(), MAX_WRITE_VALUE_COUNT);
    call.memory().growTo(valueCount * HEAP_BYTES_PER_WRITTEN_VALUE);
    call.memory().markAsWrite();
    SourceWriter writer =
        writers.getWriter(source, request.hasRevision() ? request.getRevision() : null);
    List<Map<String, @Nullable Object>> rows = convertRows(request);
    WriteRowsResponse.Builder response =
        WriteRowsResponse.newBuilder().setRowCount(request.getRowCount());
    AdminOptions options =
        call.createAdminOptions().withIdempotencyKey(ApiRequest.findIdempotencyKey(headers));
    boolean hasToken = !request.getCorrectionToken().isEmpty();
    if ((request.getPrepareCorrection() || hasToken)
        && (!request.getOverwrite() || (request.getPrepareCorrection() && hasToken))) {
      throw invalidArgument(
          "prepare_correction and correction_token need overwrite, and exclude each other");
    }
    if (request.getDryRun()) {
      writer.validate(rows);
      if (request.getRecordKey() && request.getOverwrite() && options.idempotencyKey() != null) {
        writer.prepareCorrection(rows, options);
      } else if (request.getRecordKey()) {
        writer.recordKey(rows, options);
      }
      addIdentities(writer, rows, response);
      return response.build();
    }

    WriteResult result;
    if (hasToken) {
      result =
          writer.writeCorrection(
              rows, CorrectionToken.parse(request.getCorrectionToken()), options);
    } else if (request.getPrepareCorrection()) {
      return response
          .setCorrectionToken(writer.prepareCorrection(rows, options).toString())
          .build();
    } else if (request.getOverwrite()) {
      result = writer.overwrite(rows, options);
    } else {
      result = writer.write(rows, options);
    }
    return response.setSupersededRowCount((int) result.supersededRowCount()).build();
  }

  /**
   * Release 0.3.0 joined the requests of a correction by fields that are now reserved. As separate
   * corrections, a later request would win whatever its event times.
   */
  private static void checkNotSplitByRelease3(WriteRowsRequest request) {
    UnknownFieldSet fields = request.getUnknownFields();
    if (fields.getField(CORRECTION_ROW_COUNT_FIELD).getVarintList().stream()
            .anyMatch(rowCount -> rowCount > request.getRowCount())
        || fields.hasField(CORRECTION_EPOCH_FIELD)
        || fields.hasField(FINISH_CORRECTION_FIELD)) {
      throw invalidArgument(
          "the correction is split over requests as in release 0.3.0, which is no longer supported;"
              + " upgrade the client, or send all rows of a key in one request without correction_row_count");
    }
  }

  private static void addIdentities(
      SourceWriter writer,
      List<Map<String, @Nullable Object>> rows,
      WriteRowsResponse.Builder response) {
    SourceRowEncoder encoder = new SourceRowEncoder(writer.getSource().definition());
    GroupingKeys groupingKeys = new GroupingKeys(writer.getSource().definition());
    boolean hasGroupings = writer.getSource().definition().countGroupings() > 1;
    for (Map<String, @Nullable Object> row : rows) {
      RowBlockWriter block = new RowBlockWriter();
      // One default, which no explicit created time equals, makes the rows without one tie.
      encoder.appendTo(block, writer.getSource().id(), row, Long.MIN_VALUE);
      RowBlockReader entry = block.createReader();
      entry.next();
      response.addRowIdentities(
          ByteString.copyFrom(groupingKeys.appendKeys(RowTies.encodeIdentity(entry), entry)));
      if (hasGroupings) {
        response.addEventIdentities(ByteString.copyFrom(RowTies.encodeEventIdentity(entry)));
      }
    }
  }

  private static List<Map<String, @Nullable Object>> convertRows(WriteRowsRequest request) {
    Map<String, ColumnReader> columns =
        ColumnReader.openAll(request.getColumnsList(), request.getRowCount());
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    for (int index = 0; index < request.getRowCount(); index++) {
      Map<String, @Nullable Object> row = HashMap.newHashMap(columns.size());
      for (Map.Entry<String, ColumnReader> column : columns.entrySet()) {
        try {
          row.put(column.getKey(), column.getValue().getValue(index));
        } catch (GenlockException e) {
          throw e.withContext("rows[%d]: field %s".formatted(index, formatValue(column.getKey())));
        }
      }
      rows.add(row);
    }
    return rows;
  }

  /** Returns the number of values in {@code rowCount} rows, which is unsigned on the wire. */
  private static long checkValueCount(int rowCount, int columnCount, int limit) {
    long valueCount = Integer.toUnsignedLong(rowCount) * Math.max(1, columnCount);
    if (valueCount > limit) {
      throw GenlockException.limitExceeded(
          "%d rows of %d values each exceed the limit of %d values"
              .formatted(Integer.toUnsignedLong(rowCount), columnCount, limit));
    }
    return valueCount;
  }
}
