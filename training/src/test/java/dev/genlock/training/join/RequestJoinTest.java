package dev.genlock.training.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestJoinTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: user, key: id, type: int64}]
      sources:
        - {name: ratings, entities: [user], timestamp_field: event_time, max_lag: never,
           retention: 1d, columns: [{name: rating, type: int64}]}
      views:
        - {name: profile, source: ratings, max_staleness: 1d,
           features: [{name: rating, type: int64}]}
      request_views:
        - name: context
          request: [{name: size, type: int64}]
          inputs: {profile: profile}
          features:
            - {name: rating, type: int64, expression: "profile.rating == null ? 4 : profile.rating"}
            - {name: size, type: int64, expression: "request.size * 2"}
      """;

  @Test
  void expiredInputIsUnknownUntilItsRemovalAndHidesOnlyItsOwnFeatures(@TempDir Path directory)
      throws IOException {
    Path history =
        Files.writeString(directory.resolve("past.csv"), "id,event_time,rating\n1,2020-01-01,1\n");
    Path labels =
        Files.writeString(
            directory.resolve("labels.csv"),
            "id,event_time,size\n1,2020-01-02 00:00,3\n1,2020-01-02 00:30,3\n1,2020-01-02 03:00,3\n");
    Path output = directory.resolve("output.csv");

    TrainingSetResult result =
        TrainingSetBuilder.build(
            new TrainingSetRequest(
                TestManifests.createManifest(DEFINITIONS, "context@1:*"),
                labels.toString(),
                "event_time",
                Map.of(
                    new GenerationName("ratings", 1),
                    new TrainingSetRequest.History(List.of(history.toString()), List.of(), null)),
                null,
                null,
                FileOptions.DEFAULT,
                DataLocation.of(output),
                DataLocation.of(directory.resolve("output.json"))));

    assertThat(Files.readAllLines(output).subList(1, 4))
        .map(line -> line.substring(line.indexOf("+00,") + 4))
        .containsExactly("1,6,PRESENT,PRESENT", ",6,INCOMPLETE,PRESENT", "4,6,PRESENT,PRESENT");
    assertThat(result.warnings()).singleElement().asString().contains("INCOMPLETE in 1 rows");
  }
}
