package dev.genlock.history.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.serving.ClientReply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceCatalogTest {
  private static final List<EntityDefinition> ENTITIES =
      List.of(new EntityDefinition("item", "id", ValueType.INT64));

  @TempDir Path path;
  private long epoch;

  @Test
  void onlyTheShardsOfANewKeyspaceAreInitialAfterARestart() throws IOException {
    applyLayout(List.of(new Keyspace(1, ENTITIES, List.of(1, 2))), List.of());

    SourceCatalog restarted =
        applyLayout(
            List.of(
                new Keyspace(1, ENTITIES, List.of(3, 4)), new Keyspace(2, ENTITIES, List.of(5))),
            List.of());

    assertThat(List.of(3, 4, 5)).filteredOn(restarted::isInitialShard).containsExactly(5);
  }

  @Test
  void sourceIsReadableFromTheSealOfItsInitialLoad() throws IOException {
    SourceGeneration source = createSource(null);

    applyLayout(List.of(), List.of(source.withReadableSinceMicros(SourceGeneration.NOT_READABLE)));
    assertThat(openDirectory().readNewestIndex().sources().getFirst().wasReadable(500)).isFalse();

    applyLayout(List.of(), List.of(source.withReadableSinceMicros(500)));
    assertThat(List.of(499L, 500L))
        .filteredOn(openDirectory().readNewestIndex().sources().getFirst()::wasReadable)
        .containsExactly(500L);
  }

  @Test
  void longestRetentionOutlastsShorterOnesAndRestarts() throws IOException {
    for (int seconds : List.of(5, 30, 7, 7)) {
      applyLayout(List.of(), List.of(createSource(Duration.ofSeconds(seconds))));
    }

    assertThat(openDirectory().readNewestIndex().sources().getFirst().computeMaxRetentionMicros())
        .isEqualTo(30_000_000);
  }

  @ParameterizedTest
  @CsvSource({
    "retention of stats@1 from 1d to 5s, 86400000000",
    "retention of stats@1 from never to 5s, 9223372036854775807",
    "retention of stats@1 from 2s to 5s, 5000000",
    "retention of stats@2 from 1d to 5s, 5000000",
    "max_lag of stats@1 from 1d to 5s, 5000000"
  })
  void auditLogGivesTheRetentionsThatAnIndexLacks(String summary, long expectedMicros)
      throws IOException, InterruptedException {
    applyLayout(List.of(), List.of(createSource(Duration.ofSeconds(5))));
    SourceCatalog catalog = new SourceCatalog(HistoryWriter.open(openDirectory(), "cluster", 0));

    catalog.addEarlierRetentions(
        catalog.listSourcesWithoutRetentions().getFirst(),
        List.of(
            new HistoryReply.Entry(
                1,
                Instant.ofEpochSecond(1),
                "",
                "change setting",
                summary,
                List.of(),
                null,
                null)));

    assertThat(catalog.awaitSources(-1).get(1).computeMaxRetentionMicros())
        .isEqualTo(expectedMicros);
  }

  private static SourceGeneration createSource(@Nullable Duration retention) {
    SourceDefinition definition =
        new SourceDefinition(
            "stats",
            ENTITIES,
            "time",
            null,
            List.of(ColumnDefinition.of("x", ValueType.INT64)),
            InitialLoad.REQUIRED,
            null,
            null,
            null);
    return new SourceGeneration(
        1, 1, "", definition.withRetention(retention), 1, List.of(), Map.of());
  }

  /** Starts a node, which sees one layout and publishes its index. */
  private SourceCatalog applyLayout(List<Keyspace> keyspaces, List<SourceGeneration> sources)
      throws IOException {
    HistoryWriter writer = HistoryWriter.open(openDirectory(), "cluster", 0);
    SourceCatalog catalog = new SourceCatalog(writer);
    catalog.applyReply(
        new ClientReply.Sources(
            "cluster",
            ++epoch,
            epoch,
            List.of(),
            new ClientReply.SourceLayout(keyspaces, sources, 0, 0, List.of(), List.of())));
    writer.flush();
    return catalog;
  }

  private HistoryDirectory openDirectory() {
    return new HistoryDirectory(DataLocation.of(path));
  }
}
