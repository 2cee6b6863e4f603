package dev.genlock.gateway.api;

import static dev.genlock.gateway.http.ApiRequest.requireField;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.KeyBatch;
import dev.genlock.client.RequestField;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.read.Explainer;
import dev.genlock.gateway.read.FeatureSelection;
import dev.genlock.gateway.read.PreparedRead;
import dev.genlock.gateway.read.ReadLimits;
import dev.genlock.gateway.read.ReaderCache;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The routes that read feature vectors. */
public final class VectorRoutes {
  private record VectorsBody(
      String deployment,
      String manifest,
      List<Map<String, Object>> entities,
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          @Nullable List<Map<String, Object>> requests,
      @Nullable List<String> features,
      @Nullable String requestId,
      boolean explain,
      boolean diagnostic) {}

  private record ViewVectorsBody(List<Map<String, Object>> entities, boolean explain) {}

  private final GenlockClient client;
  private final ReaderCache readers;
  private final VectorJson json = new VectorJson();

  public VectorRoutes(GenlockClient client, ReaderCache readers) {
    this.client = client;
    this.readers = readers;
  }

  public void register(Router router) {
    router.allowAnyRole().addRead("/v1/vectors", List.of(), this::prepareVectors);
    router.addPost(AdminRoutes.VIEW_PATH + "/vectors", List.of(), this::readViewVectors);
  }

  private @Nullable PreparedRead<byte[]> prepareVectors(ApiRequest request, boolean mayBlock) {
    VectorsBody body = request.parseBody(VectorsBody.class);
    String deployment = requireField("deployment", body.deployment());
    String manifestId = requireField("manifest", body.manifest());
    List<Map<String, Object>> entities = requireField("entities", body.entities());
    request.getPrincipal().checkRead(deployment, manifestId);
    ApiRequest.checkElements("features", body.features());
    if ((body.explain() || body.diagnostic()) && !mayBlock) {
      return null;
    }
    FeatureSelection selection =
        body.features() == null ? null : new FeatureSelection(body.features(), Map.of());
    FeatureReader reader =
        body.diagnostic()
            ? readers.getDiagnosticReader(deployment, manifestId, selection)
            : readers.findReader(deployment, manifestId, selection, mayBlock);
    return reader == null
        ? null
        : prepareRead(
            request,
            reader,
            entities,
            Objects.requireNonNullElse(body.requests(), List.of()),
            body.requestId(),
            body.explain(),
            body.diagnostic());
  }

  private byte[] readViewVectors(ApiRequest request) {
    GenerationName view = request.getGeneration();
    ViewVectorsBody body = request.parseBody(ViewVectorsBody.class);
    List<Map<String, Object>> entities = requireField("entities", body.entities());
    try (FeatureReader reader = client.openReadyViewReader(view.name(), view.number())) {
      return prepareRead(request, reader, entities, List.of(), null, body.explain(), false)
          .execute();
    }
  }

  /**
   * Takes the request fields from {@code requests}, which has one object per entity or one for all.
   */
  private static KeyBatch convertKeys(
      FeatureReader reader,
      List<Map<String, Object>> entities,
      List<Map<String, Object>> requests) {
    if (requests.isEmpty()) {
      return reader.convertKeys(entities);
    }
    ApiRequest.checkElements("requests", requests);
    if (requests.size() == 1) {
      return reader.convertKeys(entities, requests.getFirst());
    } else if (requests.size() != entities.size()) {
      throw GenlockException.invalidArgument(
          "requests has %d objects; expected one for all entities, or %d"
              .formatted(requests.size(), entities.size()));
    }
    KeyBatch keys = reader.convertKeys(entities);
    for (int index = 0; index < requests.size(); index++) {
      for (RequestField field : reader.getRequestFields()) {
        try {
          if (requests.get(index).containsKey(field.name())) {
            if (entities.get(index).containsKey(field.name())) {
              throw GenlockException.invalidArgument(
                  "request field %s is in both entities and requests; remove one"
                      .formatted(field.name()));
            }
            keys.setRequestField(index, field.name(), requests.get(index).get(field.name()));
          }
        } catch (GenlockException e) {
          throw e.withContext("requests[" + index + "]");
        }
      }
    }
    return keys;
  }

  private PreparedRead<byte[]> prepareRead(
      ApiRequest request,
      FeatureReader reader,
      List<Map<String, Object>> entities,
      List<Map<String, Object>> requests,
      @Nullable String requestId,
      boolean explain,
      boolean isDiagnostic) {
    request.reserveMemory(
        ReadLimits.estimateReplyBytes(entities.size(), reader.countValuesPerVector()));
    KeyBatch keys = convertKeys(reader, entities, requests).setRequestId(requestId);
    if (isDiagnostic) {
      keys.markDiagnostic();
    }
    Explainer explainer = explain ? new Explainer(client, reader, keys, request::addMemory) : null;
    return new PreparedRead<>(
        reader,
        keys,
        request::addMemory,
        batch ->
            json.encode(
                batch,
                explainer == null ? null : explainer.explainBatch(batch),
                request::addMemory));
  }
}
