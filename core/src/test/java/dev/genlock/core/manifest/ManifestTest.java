package dev.genlock.core.manifest;

import static dev.genlock.core.definition.TestDefinitions.YAML;
import static dev.genlock.core.definition.TestDefinitions.assertRejected;
import static dev.genlock.core.definition.TestDefinitions.editView;
import static dev.genlock.core.definition.TestDefinitions.parseView;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.genlock.core.definition.ViewDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class ManifestTest {
  private static final Map<Integer, ViewDefinition> GENERATIONS =
      Map.of(
          1,
          parseView(YAML),
          2,
          editView("2h", "never"),
          3,
          editView("unit: min", "unit: h"),
          4,
          editView("prep_time, type: float64", "prep_time, type: float32"),
          5,
          editView("60.0", "61.0"),
          6,
          editView("initial_load: none", "revision: r2"),
          7,
          editView("type: int64", "type: string"),
          8,
          parseView(YAML),
          10,
          editView("unit: min", "unit: min, dialect: 2"));

  @Test
  void idIsGoldenAndIndependentOfGenerationNumbers() {
    assertEquals("5a0934cf3372c1c6d278543f1302cb97", build("restaurant_prep@1:prep_time").id());
    assertEquals(
        build("restaurant_prep@1:*").id(),
        build("restaurant_prep@8:prep_time", "restaurant_prep@8:cuisine").id());
  }

  @Test
  void idDependsOnDefinitionsAndOrder() {
    assertNotEquals(build("restaurant_prep@1:*").id(), build("restaurant_prep@2:*").id());
    assertNotEquals(build("restaurant_prep@1,2:*").id(), build("restaurant_prep@2,1:*").id());
    assertNotEquals(
        build("restaurant_prep@1:*").id(),
        build("restaurant_prep@1:cuisine", "restaurant_prep@1:prep_time").id());
  }

  @Test
  void aliasesBindOneViewToDifferentKeyFields() {
    Manifest manifest =
        build(
            "near=restaurant_prep@1:cuisine",
            "far=restaurant_prep@2:prep_time",
            "far(other_id)=restaurant_prep@2:cuisine");
    assertEquals(
        List.of(List.of("near_restaurant_id"), List.of("other_id")),
        manifest.views().stream().map(ViewBinding::keyFields).toList());
    assertEquals(
        List.of(0, 1, 1), manifest.features().stream().map(manifest::getBindingIndex).toList());
  }

  @ParameterizedTest
  @CsvSource({"3, unit", "5, expression", "6, source", "10, dialect"})
  void differingGenerationsNeedTheOverride(int number, String difference) {
    String reference = "restaurant_prep@1," + number + ":prep_time";
    assertRejected("in " + difference, () -> build(reference));
    assertEquals(2, build(true, reference).views().get(0).generations().size());
  }

  @Test
  void differencesInUnselectedFeaturesAreIgnored() {
    assertEquals(2, build("restaurant_prep@1,4:cuisine").views().get(0).generations().size());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          restaurant_prep@1,4:prep_time => in type (float64 and float32)
          restaurant_prep@1,7:prep_time => different entity keys
          restaurant_prep@1,1:prep_time => accepted twice
          restaurant_prep@9:prep_time => restaurant_prep@9 is not registered
          restaurant_prep@1:price => has no feature "price"
          restaurant_prep:prep_time => names no generation
          restaurant_prep@1 => is not a feature reference
          a(x,y)=restaurant_prep@1:* => has 1 entities, but the key fields are [x, y]
          restaurant_prep@1:* restaurant_prep@1:cuisine => listed twice
          restaurant_prep@1:prep_time restaurant_prep@2:cuisine => accepts the generations [1]
          """)
  void rejectsInvalidReferencesDespiteTheOverride(String references, String expectedMessage) {
    assertRejected(expectedMessage, () -> build(true, references.split(" ")));
  }

  @Test
  void roundTripsThroughAFileAndPlainJackson(@TempDir Path directory) throws IOException {
    Manifest manifest = build("restaurant_prep@1,2:*", "a=restaurant_prep@2:cuisine");
    Path path = directory.resolve("manifest.json");
    manifest.write(path);
    assertEquals(manifest, Manifest.read(path));
    Files.writeString(path, "\uFEFF" + manifest.toJson().replace("\n", "\r\n"));
    assertEquals(manifest, Manifest.read(path));
    JsonMapper mapper = new JsonMapper();
    assertEquals(manifest, mapper.readValue(mapper.writeValueAsString(manifest), Manifest.class));
  }

  @Test
  void fileNamesOnlyLaterDialectsAndAnUnknownOneIsRefused() {
    assertFalse(build("restaurant_prep@1:*").toJson().contains("dialect"));
    Manifest manifest = build("restaurant_prep@10:*");
    assertEquals("74710a23781507010944faeb9ba01eba", manifest.id());
    assertEquals(manifest, Manifest.fromJson(manifest.toJson()));
    assertRejected(
        "dialect 6 is unknown",
        () -> Manifest.fromJson(manifest.toJson().replace("\"dialect\" : 2", "\"dialect\" : 6")));
  }

  @Test
  void rejectsEditedFiles() {
    Manifest manifest = build("restaurant_prep@1:prep_time");
    String json = manifest.toJson();
    assertRejected(
        "does not match its fingerprint",
        () -> Manifest.fromJson(json.replace("\"2h\"", "\"9h\"")));
    assertRejected(
        "the contents hash to", () -> Manifest.fromJson(json.replaceFirst("prep_time", "cuisine")));
    assertRejected("format_version is 2", () -> Manifest.fromJson(json.replaceFirst(": 1", ": 2")));
    assertRejected(
        "unknown field", () -> Manifest.fromJson(json.replace("\"owner\"", "\"author\"")));
    assertRejected(
        "a required field is missing", () -> Manifest.fromJson("{\"format_version\": 1}"));
    assertRejected("invalid JSON at line", () -> Manifest.fromJson(json.substring(0, 100)));
    assertRejected("absent.json does not exist", () -> Manifest.read(Path.of("absent.json")));
  }

  @Test
  void rejectsEditsOfFieldsThatNoFingerprintCovers() {
    String json = buildWithDescription(null).toJson();
    Map.of(
            "\"source_number\" : 1", "\"source_number\" : 2",
            "\"number\" : 1", "\"number\" : 2",
            "\"max_lag\"", "\"retention\" : \"30d\", \"max_lag\"")
        .forEach(
            (original, edited) ->
                assertRejected(
                    "does not match its checksum",
                    () -> Manifest.fromJson(json.replace(original, edited))));
  }

  @Test
  void fileWithoutChecksumsIsAccepted() {
    Manifest manifest = buildWithDescription(null);
    String json = manifest.toJson().replace("\"[genlock checksum 09cc9f3f6a960705]\"", "null");

    assertFalse(json.contains("checksum"), json);
    assertEquals(manifest, Manifest.fromJson(json));
  }

  @Test
  void checksumChangesOnlyADescriptionThatLeavesNoRoomForIt() {
    for (String description : List.of("", " ", "a\n", "a [genlock checksum 0123456789abcdef]")) {
      Manifest manifest = buildWithDescription(description);
      assertEquals(manifest, Manifest.fromJson(manifest.toJson()));
    }
    String emoji = Character.toString(0x1F355);
    assertEquals(
        buildWithDescription("a" + emoji.repeat(2029)),
        Manifest.fromJson(buildWithDescription("a" + emoji.repeat(2047)).toJson()));
  }

  private static Manifest buildWithDescription(String description) {
    Manifest manifest = build("restaurant_prep@1:prep_time");
    ViewBinding binding = manifest.views().get(0);
    AcceptedGeneration trained = binding.getTrainedGeneration();
    ViewDefinition view = trained.definition();
    var generation =
        new AcceptedGeneration(
            1,
            trained.fingerprint(),
            view.with().description(description).owner(null).build(),
            1,
            false);
    return new Manifest(
        manifest.id(),
        manifest.features(),
        List.of(new ViewBinding(null, binding.view(), binding.keyFields(), List.of(generation))));
  }

  private static Manifest build(String... references) {
    return build(false, references);
  }

  private static Manifest build(boolean allowDifferences, String... references) {
    return ManifestBuilder.build(
        List.of(references), name -> GENERATIONS.get(name.number()), allowDifferences);
  }
}
