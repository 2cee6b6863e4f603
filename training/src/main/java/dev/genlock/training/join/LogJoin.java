package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.core.error.GenlockException.limitExceeded;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBinding;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowWriter;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.log.FeatureLog;
import dev.genlock.history.log.ServedRead;
import dev.genlock.history.log.ServedView;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.Field;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.serving.LoggedRead;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins labels to logged vectors by {@code request_id}, and by those of the manifest's keys that
 * both have. If a request read a feature several times, its last read counts.
 */
public final class LogJoin {
  private static final Field REQUEST_ID =
      new Field("request_id", ValueType.STRING, Field.Kind.IDENTITY);

  final EntityRows entities;
  private final DuckDatabase database;
  private final List<Field> keyFields = new ArrayList<>();

  /**
   * By the indexes of the {@link #keyFields} that a read has, and then by its request id and the
   * text of those keys. Each label has an entry, and no other read is kept.
   */
  private final Map<List<Integer>, Map<List<String>, List<Match>>> matches = new HashMap<>();

  private final List<String> warnings = new ArrayList<>();
  private long heapBytes;

  private record Match(ServedRead read, LoggedRead.Vector vector) {
    /** Returns -1 unless the read has {@code binding}, with the same key fields. */
    int findViewIndex(ManifestBinding binding) {
      int index = read.findViewIndex(binding.alias(), binding.view());
      return index >= 0 && read.views().get(index).binding.keyFields().equals(binding.keyFields())
          ? index
          : -1;
    }

    ServedView getView(ManifestBinding binding) {
      return read.views().get(findViewIndex(binding));
    }

    List<String> listKeys(ManifestBinding binding) {
      Map<String, Object> keys = read.decodeKeys(vector);
      return binding.keyFields().stream().map(field -> String.valueOf(keys.get(field))).toList();
    }

    /** Returns the encoded request fields of a binding that was read. A stored view has none. */
    List<ByteBuffer> listRequestValues(ManifestBinding binding) {
      return getView(binding).binding instanceof RequestBinding served
          ? served.definition().request().stream()
              .map(field -> read.read().requestFields().indexOf(field.name()))
              .map(index -> ByteBuffer.wrap(vector.requestValues().get(index)))
              .toList()
          : List.of();
    }
  }

  LogJoin(DuckDatabase database, TrainingSetRequest request, String deployment) {
    this.database = database;
    EntityRows requests = new EntityRows(database, request, List.of(REQUEST_ID));
    Map<String, ValueType> keyTypes = new LinkedHashMap<>();
    for (ViewBinding binding : request.manifest().views()) {
      IntStream.range(0, binding.keyFields().size())
          .forEach(
              part ->
                  keyTypes.putIfAbsent(
                      binding.keyFields().get(part), binding.getEntities().get(part).type()));
    }
    keyTypes.keySet().retainAll(requests.getOtherColumns());
    keyTypes.forEach((name, type) -> keyFields.add(new Field(name, type, Field.Kind.IDENTITY)));
    entities =
        keyFields.isEmpty()
            ? requests
            : new EntityRows(
                database,
                request,
                Stream.concat(Stream.of(REQUEST_ID), keyFields.stream()).toList());
    DataLocation location = Objects.requireNonNull(request.historyLocation());
    try {
      openLog(location, deployment)
          .readRequests(
              IntStream.range(0, entities.getRowCount())
                  .mapToObj(this::getRequestId)
                  .collect(Collectors.toSet()),
              this::addRead);
    } catch (IOException e) {
      throw RecordedJoin.createReadError(location, e);
    }
  }

  /** Returns the manifest of the deployment's last logged read. */
  public static Manifest readNewestManifest(DataLocation location, String deployment) {
    try {
      return openLog(location, deployment).readNewestManifest();
    } catch (IOException e) {
      throw RecordedJoin.createReadError(location, e);
    }
  }

  private static FeatureLog openLog(DataLocation location, String deployment) throws IOException {
    HistoryDirectory directory = new HistoryDirectory(location);
    return new FeatureLog(
        directory,
        directory.awaitIndex(
            Long.MAX_VALUE, index -> index.logMicros() - FeatureLog.DELIVERY_MICROS),
        deployment);
  }

  private String getRequestId(int row) {
    return String.valueOf(entities.getValue(row, 0));
  }

  /** A null key is left out, so its label equals no read that has the field. */
  private List<String> getIdentity(int row, List<Integer> keyIndexes) {
    return createIdentity(
        getRequestId(row), keyIndexes, index -> entities.getValue(row, 1 + index));
  }

  private static List<String> createIdentity(
      String requestId, List<Integer> keyIndexes, Function<Integer, @Nullable Object> getKey) {
    return Stream.concat(
            Stream.of(requestId),
            keyIndexes.stream().map(getKey).filter(Objects::nonNull).map(String::valueOf))
        .toList();
  }

  private Map<List<String>, List<Match>> indexLabels(List<Integer> keyIndexes) {
    Map<List<String>, List<Match>> labels = new HashMap<>();
    for (int row = 0; row < entities.getRowCount(); row++) {
      labels.computeIfAbsent(getIdentity(row, keyIndexes), _ -> new ArrayList<>(1));
    }
    // EntityRows has allowed for the first index.
    heapBytes += matches.isEmpty() ? 0 : 150L * labels.size();
    return labels;
  }

  private void addRead(ServedRead served) {
    String requestId = Objects.requireNonNull(served.read().requestId());
    ServedRead header =
        new ServedRead(served.manifest(), served.read().withVectors(List.of()), served.views());
    for (LoggedRead.Vector vector : served.read().vectors()) {
      Map<String, Object> keys = served.decodeKeys(vector);
      List<Integer> keyIndexes =
          IntStream.range(0, keyFields.size())
              .filter(index -> keys.containsKey(keyFields.get(index).name()))
              .boxed()
              .toList();
      List<Match> found =
          matches
              .computeIfAbsent(keyIndexes, this::indexLabels)
              .get(
                  createIdentity(
                      requestId, keyIndexes, index -> keys.get(keyFields.get(index).name())));
      if (found != null) {
        found.add(new Match(header, vector));
        heapBytes += vector.rows().stream().mapToLong(row -> 150 + row.bytes().length).sum();
      }
    }
    if (heapBytes > Runtime.getRuntime().maxMemory() / 2) {
      throw limitExceeded(
          "the logged vectors exceed half the heap; split the entity rows, or set GENLOCK_JAVA_OPTS=-Xmx<size>");
    }
  }

  /**
   * Returns a label's reads of {@code binding}, the newest first. Throws INVALID_ARGUMENT if they
   * have different keys.
   */
  private List<Match> listMatches(int row, ManifestBinding binding) {
    List<Match> found = new ArrayList<>();
    matches.forEach(
        (keyIndexes, labels) ->
            Objects.requireNonNull(labels.get(getIdentity(row, keyIndexes))).stream()
                .filter(match -> match.findViewIndex(binding) >= 0)
                .forEach(found::add));
    if (found.size() > 1
        && found.stream().map(match -> match.listKeys(binding)).distinct().count() > 1) {
      throw invalidArgument(
          "request %s read several vectors; add the columns that tell them apart to the entity rows, out of %s"
              .formatted(formatValue(getRequestId(row)), binding.keyFields()));
    }
    found.sort(Comparator.comparingLong(match -> match.read.read().timeMicros()));
    return found.reversed();
  }

  /**
   * A feature is INCOMPLETE unless it was logged with the key fields of {@code binding}, with one
   * set of request values, and from a generation in which it is as in the trained one.
   */
  void writeTable(ManifestBinding binding, ViewColumns columns) throws SQLException {
    if (columns.getFeatureNames().isEmpty()) {
      return;
    }
    RowWriter writer = new RowWriter(columns.getLayout());
    Collection<String> accepted = binding.getFingerprintsByNumber().values();
    Map<String, Collection<String>> fingerprintsByFeature = new HashMap<>();
    for (String name : columns.getFeatureNames()) {
      fingerprintsByFeature.put(
          name,
          binding instanceof ViewBinding stored
              ? stored.listEquivalentFingerprints(name)
              : accepted);
    }
    int[] incompleteCount = {0};
    columns.writeTable(
        database,
        entities.getRowCount(),
        row -> {
          List<Match> found =
              listMatches(row, binding).stream()
                  .filter(match -> accepted.contains(match.getView(binding).fingerprint))
                  .toList();
          boolean hasOneRequest =
              found.stream().map(match -> match.listRequestValues(binding)).distinct().count() == 1;
          if (!copyFeatures(
              hasOneRequest ? found : List.of(), binding, fingerprintsByFeature, writer)) {
            incompleteCount[0]++;
          }
          return FeatureStatus.PRESENT;
        },
        writer::getBuffer);
    if (incompleteCount[0] > 0) {
      warnings.add(
          "%s is INCOMPLETE in %d rows, for which no read with the keys %s and the features of generation %d was logged, or several with different request fields"
              .formatted(
                  binding.view(),
                  incompleteCount[0],
                  binding.keyFields(),
                  binding.getFingerprintsByNumber().keySet().iterator().next()));
    }
  }

  /**
   * Takes each feature from the first of {@code found} that has it. Returns whether all had one.
   */
  private static boolean copyFeatures(
      List<Match> found,
      ManifestBinding binding,
      Map<String, Collection<String>> fingerprintsByFeature,
      RowWriter writer) {
    int copiedCount = 0;
    writer.begin(0, 0);
    for (int column = 0; column < writer.getLayout().getColumnCount(); column++) {
      String name = writer.getLayout().getName(column);
      Match match =
          findMatch(found, binding, name, fingerprintsByFeature.getOrDefault(name, List.of()));
      if (match == null) {
        writer.setMissing(column, FeatureStatus.INCOMPLETE);
        continue;
      }
      copiedCount++;
      ServedView view = match.getView(binding);
      LoggedRead.Row row = match.vector.rows().get(match.findViewIndex(binding));
      FeatureStatus status = view.getStatus(row, name);
      if (status == FeatureStatus.PRESENT) {
        writer.copyColumn(column, view.layout, row.bytes(), 0, view.getColumn(name));
      } else {
        writer.setMissing(column, status);
      }
    }
    writer.finish();
    return copiedCount == fingerprintsByFeature.size();
  }

  private static @Nullable Match findMatch(
      List<Match> found, ManifestBinding binding, String feature, Collection<String> fingerprints) {
    for (Match match : found) {
      ServedView view = match.getView(binding);
      if (fingerprints.contains(view.fingerprint) && view.hasFeature(feature)) {
        return match;
      }
    }
    return null;
  }

  List<String> listWarnings() {
    return warnings;
  }
}
