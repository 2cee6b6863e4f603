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
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Joins labels to logged vectors by {@code request_id}, and by those of the manifest's keys that
 * the labels have. If a request read a view several times, its last read counts.
 */
public final class LogJoin {
  private static final Field REQUEST_ID =
      new Field("request_id", ValueType.STRING, Field.Kind.IDENTITY);

  final EntityRows entities;
  private final DuckDatabase database;
  private final List<Field> keyFields = new ArrayList<>();

  /** By request id and the text of the values of {@link #keyFields}, in order of time. */
  private final Map<List<String>, List<Match>> matches = new HashMap<>();

  private final Map<List<String>, Map<String, Object>> keysByIdentity = new HashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private long heapBytes;

  private record Match(ServedRead read, LoggedRead.Vector vector) {
    int findViewIndex(ManifestBinding binding) {
      return read.findViewIndex(binding.alias(), binding.view());
    }

    /** Returns the encoded request fields of a binding that was read. A stored view has none. */
    List<ByteBuffer> listRequestValues(ManifestBinding binding) {
      return read.views().get(findViewIndex(binding)).binding instanceof RequestBinding served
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
    IntStream.range(0, entities.getRowCount())
        .forEach(row -> matches.put(getIdentity(row), new ArrayList<>(1)));
    DataLocation location = Objects.requireNonNull(request.historyLocation());
    try {
      openLog(location, deployment)
          .readRequests(
              matches.keySet().stream().map(List::getFirst).collect(Collectors.toSet()),
              this::addRead);
    } catch (IOException e) {
      throw RecordedJoin.createReadError(location, e);
    }
    matches
        .values()
        .forEach(
            found -> found.sort(Comparator.comparingLong(match -> match.read.read().timeMicros())));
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

  private List<String> getIdentity(int row) {
    return IntStream.rangeClosed(0, keyFields.size())
        .mapToObj(field -> String.valueOf(entities.getValue(row, field)))
        .toList();
  }

  private void addRead(ServedRead served) {
    for (LoggedRead.Vector vector : served.read().vectors()) {
      Map<String, Object> keys = served.decodeKeys(vector);
      List<String> identity =
          Stream.concat(
                  Stream.of(served.read().requestId()),
                  keyFields.stream().map(field -> keys.get(field.name())))
              .map(String::valueOf)
              .toList();
      List<Match> found = matches.get(identity);
      if (found == null) {
        continue;
      }
      checkSameKeys(identity, keys);
      found.add(
          new Match(
              new ServedRead(
                  served.manifest(), served.read().withVectors(List.of()), served.views()),
              vector));
      heapBytes += vector.rows().stream().mapToLong(row -> 150 + row.bytes().length).sum();
    }
    if (heapBytes > Runtime.getRuntime().maxMemory() / 2) {
      throw limitExceeded(
          "the logged vectors exceed half the heap; split the entity rows, or set GENLOCK_JAVA_OPTS=-Xmx<size>");
    }
  }

  /**
   * Throws INVALID_ARGUMENT if {@code keys} contradict those of an earlier read with the same
   * {@code identity}. Only shared fields are compared, because the reads of one request may have
   * different views.
   */
  private void checkSameKeys(List<String> identity, Map<String, Object> keys) {
    Map<String, Object> knownKeys = keysByIdentity.computeIfAbsent(identity, _ -> new HashMap<>());
    keys.forEach(
        (field, value) -> {
          if (!knownKeys.computeIfAbsent(field, _ -> value).equals(value)) {
            throw invalidArgument(
                "request %s read several vectors; add the columns that tell them apart to the entity rows, out of %s"
                    .formatted(formatValue(identity.getFirst()), keys.keySet()));
          }
        });
  }

  /**
   * A feature is INCOMPLETE unless it was logged, from a generation that {@code binding} accepts
   * and with one set of request values.
   */
  void writeTable(ManifestBinding binding, ViewColumns columns) throws SQLException {
    if (columns.getFeatureNames().isEmpty()) {
      return;
    }
    RowWriter writer = new RowWriter(columns.getLayout());
    Set<String> fingerprints = Set.copyOf(binding.getFingerprintsByNumber().values());
    int[] missingCount = {0};
    columns.writeTable(
        database,
        entities.getRowCount(),
        row -> {
          List<Match> found =
              Objects.requireNonNull(matches.get(getIdentity(row))).stream()
                  .filter(
                      match -> {
                        int index = match.findViewIndex(binding);
                        return index >= 0
                            && fingerprints.contains(match.read.views().get(index).fingerprint);
                      })
                  .toList();
          if (found.stream().map(match -> match.listRequestValues(binding)).distinct().count()
              == 1) {
            Match last = found.getLast();
            int index = last.findViewIndex(binding);
            copyRow(last.read.views().get(index), last.vector.rows().get(index), writer);
            return FeatureStatus.PRESENT;
          }
          missingCount[0]++;
          return FeatureStatus.INCOMPLETE;
        },
        writer::getBuffer);
    if (missingCount[0] > 0) {
      warnings.add(
          "%s is INCOMPLETE in %d rows, for which no read of an accepted generation was logged, or several with different request fields"
              .formatted(binding.view(), missingCount[0]));
    }
  }

  private static void copyRow(ServedView view, LoggedRead.Row row, RowWriter writer) {
    writer.begin(0, 0);
    for (int column = 0; column < writer.getLayout().getColumnCount(); column++) {
      String name = writer.getLayout().getName(column);
      boolean isLogged =
          view.hasFeature(name)
              && view.layout.getType(view.getColumn(name)) == writer.getLayout().getType(column);
      FeatureStatus status = isLogged ? view.getStatus(row, name) : FeatureStatus.INCOMPLETE;
      if (status == FeatureStatus.PRESENT) {
        writer.copyColumn(column, view.layout, row.bytes(), 0, view.getColumn(name));
      } else {
        writer.setMissing(column, status);
      }
    }
    writer.finish();
  }

  List<String> listWarnings() {
    return warnings;
  }
}
