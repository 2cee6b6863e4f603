package dev.genlock.core.definition;

import static dev.genlock.core.definition.TestDefinitions.YAML;
import static dev.genlock.core.definition.TestDefinitions.editView;
import static dev.genlock.core.definition.TestDefinitions.parseView;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FingerprintsTest {
  private static final ViewDefinition VIEW = parseView(YAML);

  @Test
  void matchesGoldenValues() {
    assertEquals(
        "7998720a912b130818d8fbde8ee444e78dbab8cbc6f0ed1953e9bb0374b0913e",
        Fingerprints.compute(VIEW.source()));
    assertEquals(
        "dcc38c2b499a20c42f8f687cc1f36cf4ede402a428f64bcac1052e1bd8ea1bc9",
        Fingerprints.compute(VIEW));
    assertEquals(0xdcc38c2b, Fingerprints.getTag(Fingerprints.compute(VIEW)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          max_lag: 10m => max_lag: never => false
          initial_load: none => description: Kitchen timings => false
          max_staleness: 2h => max_staleness: 120m => false
          unit: min => unit: min, description: Preparation => false
          prep_seconds / 60.0 => prep_seconds/60.0 // minutes => false
          name: prep_time, type: float64 => type: FLOAT64, name: prep_time => false
          max_staleness: 2h => max_staleness: never => true
          60.0 => 60.5 => true
          unit: min => unit: h => true
          unit: s} => unit: ms} => true
          prep_time, type: float64 => prep_time, type: float32 => true
          name: prep_time => name: preparation => true
          type: int64 => type: string => true
          event_time => updated_at => true
          initial_load: none => revision: flink-8 => true
          restaurant_stats => restaurant_stats_eu => true
          """)
  void changesExactlyWhenAValueCanChangeAndTheDiffAgrees(
      String target, String replacement, boolean expectedChange) {
    ViewDefinition edited = editView(target, replacement);
    assertEquals(expectedChange, !Fingerprints.compute(edited).equals(Fingerprints.compute(VIEW)));
    assertEquals(
        expectedChange,
        DefinitionDiff.compute(VIEW, edited).stream()
            .anyMatch(DefinitionChange::affectsFingerprint));
  }

  @Test
  void normalizationKeepsWhitespaceThatHasAMeaning() {
    assertEquals(
        "a in['x  y',\"// z\"]", ExpressionText.normalize(" a  in [ 'x  y', \"// z\" ] // c"));
    assertEquals("'it\\' s'+r'\\'+' '", ExpressionText.normalize("'it\\' s' + r'\\' + ' '"));
    assertEquals("'''a ' b'''+c", ExpressionText.normalize("'''a ' b''' + c"));
    assertEquals("a< =1 .5", ExpressionText.normalize("a < = 1 .5"));
  }

  @Test
  void diffNamesEachChangedField() {
    ViewDefinition edited =
        parseView(YAML.replace("unit: min", "unit: h").replace("name: cuisine", "name: style"));
    assertEquals(
        List.of(
            "- source.columns.cuisine: string",
            "+ source.columns.style: string",
            "~ features.prep_time.unit: min -> h",
            "- features.cuisine: string",
            "+ features.style: string"),
        DefinitionDiff.compute(VIEW, edited).stream().map(DefinitionChange::toString).toList());
  }

  @Test
  void onlyAddedColumnsMakeAnExactProjection() {
    SourceDefinition source = VIEW.source();
    SourceDefinition wider =
        editView("columns:", "columns:\n      - {name: extra, type: bool}").source();

    assertTrue(source.isExactProjectionOf(wider));
    assertFalse(wider.isExactProjectionOf(source));
    assertFalse(source.isExactProjectionOf(editView("unit: s}", "unit: ms}").source()));
    assertFalse(
        source.isExactProjectionOf(editView("initial_load: none", "revision: r2").source()));
    assertFalse(source.isExactProjectionOf(editView("type: int64", "type: string").source()));
  }
}
