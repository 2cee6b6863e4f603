package dev.genlock.core.definition;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.genlock.core.error.GenlockException;
import org.junit.jupiter.api.function.Executable;

/** A sample definition file and its variations. */
public final class TestDefinitions {
  public static final String YAML =
      """
      entities:
        - {name: restaurant, key: restaurant_id, type: int64}
      sources:
        - name: restaurant_stats
          entities: [restaurant]
          timestamp_field: event_time
          initial_load: none
          max_lag: 10m
          columns:
            - {name: prep_seconds, type: float64, unit: s}
            - {name: cuisine, type: string}
      views:
        - name: restaurant_prep
          source: restaurant_stats
          max_staleness: 2h
          features:
            - {name: prep_time, type: float64, unit: min, expression: "prep_seconds / 60.0"}
            - {name: cuisine, type: string}
      """;

  private TestDefinitions() {}

  public static ViewDefinition parseView(String text) {
    return DefinitionParser.parse("f.yaml", text).resolve(DefinitionLookup.EMPTY).views().get(0);
  }

  /** Returns the sample view after replacing {@code target} in its file. */
  public static ViewDefinition editView(String target, String replacement) {
    assertTrue(YAML.contains(target), target);
    return parseView(YAML.replace(target, replacement.replace("\\n", "\n")));
  }

  public static void assertRejected(String expectedMessage, Executable action) {
    String message = assertThrows(GenlockException.class, action).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }
}
