package dev.genlock.core.definition;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventSourceTest {
  private static final String TEXT =
      """
      entities:
        - {name: customer, key: customer_id, type: int64}
        - {name: zone, key: zone_id, type: string}
      sources:
        - name: orders
          timestamp_field: event_time
          event_id: order_id
          groupings:
            - {entities: [customer], retention: 92d}
            - {entities: [zone], retention: 2h}
          max_lag: 1m
          max_idle: 10m
          columns:
            - {name: order_id, type: int64}
            - {name: amount, type: float64}
      views:
        - name: zone_orders
          source: orders
          group_by: [zone]
          max_staleness: 2m
          features:
            - {name: count_1h, type: int64, function: count, filter: amount > 0, window: 1h}
            - {name: p90, type: float64, function: approx_percentile, percentile: 90, expression: amount, window: 30m}
      """;

  private static ViewDefinition parseView(String text) {
    return DefinitionParser.parse("features.yaml", text)
        .resolve(DefinitionLookup.EMPTY)
        .views()
        .get(0);
  }

  @Test
  void givesEachGroupingTheFieldsOfTheWrittenRow() {
    SourceDefinition byZone = parseView(TEXT).source();
    SourceDefinition byCustomer = byZone.getGrouping(0);

    assertThat(byZone.listGroupings()).isEqualTo(byCustomer.listGroupings());
    assertThat(List.of(byCustomer.name(), byZone.name())).containsExactly("orders", "orders.zone");
    assertThat(byZone.retention()).isEqualTo(Duration.ofHours(2));
    assertThat(byZone.columns())
        .extracting(ColumnDefinition::name)
        .containsExactly("order_id", "amount", "customer_id");
    assertThat(byCustomer.columns())
        .extracting(ColumnDefinition::name)
        .containsExactly("order_id", "amount", "zone_id");
  }

  @Test
  void refusesAGroupByInAnotherOrderThanItsGrouping() {
    String text = TEXT.replace("entities: [zone]", "entities: [customer, zone]");

    assertThatThrownBy(() -> parseView(text.replace("by: [zone]", "by: [zone, customer]")))
        .hasMessageContainingAll("[customer, zone]", "in that order");
    assertThat(parseView(text.replace("by: [zone]", "by: [customer, zone]")).source().name())
        .isEqualTo("orders.customer.zone");
  }

  @Test
  void keepsAViewThroughJson() {
    ViewDefinition view = parseView(TEXT);
    String json = JsonCodec.getMapper().writeValueAsString(view);

    assertThat(JsonCodec.read(json.getBytes(UTF_8), ViewDefinition.class)).isEqualTo(view);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          window: 1h     | window: 2h           | true
          window: 1h     | window: 60m          | false
          window: 1h     | window: lifetime     | true
          window: 1h     | window: 1h, step: 5m | true
          amount > 0     | amount > 1           | true
          amount > 0     | amount>0             | false
          percentile: 90 | percentile: 90.0     | false
          percentile: 90 | percentile: 90.5     | true
          by: [zone]     | by: [customer]       | true
          retention: 2h  | retention: 3h        | false
          max_idle: 10m  | max_idle: 1h         | false
          """)
  void fingerprintsWhatCanAlterAValue(String before, String after, boolean isNewGeneration) {
    ViewDefinition original = parseView(TEXT);
    ViewDefinition changed = parseView(TEXT.replace(before, after));

    assertThat(!Fingerprints.compute(changed).equals(Fingerprints.compute(original)))
        .isEqualTo(isNewGeneration);
    assertThat(
            DefinitionDiff.compute(original, changed).stream()
                .anyMatch(DefinitionChange::affectsFingerprint))
        .isEqualTo(isNewGeneration);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          event_id: order_id  | event_id: amount   | has type float64; expected int64 or string
          event_id: order_id  | event_id: zone_id  | is not one of its columns
          event_id: order_id  | owner: me          | sources[0].groupings: only a source with an event_id
          max_idle: 10m       | owner: me          | "max_idle" is missing
          max_idle: 10m       | max_idle: never    | sources[0].max_idle: "never" is invalid here
          max_idle: 10m       | retention: 1d      | states this key in each of its groupings
          entities: [zone]    | entities: customer | lists the entities [customer] twice
          name: amount        | name: zone_id      | declares the field "zone_id" twice
          group_by: [zone]    | owner: me          | is missing; expected one of the groupings of source orders: [[customer], [zone]]
          function: count     | function: median   | "median" is not a function
          function: count     | function: sum      | function sum of feature count_1h requires an expression
          function: count,    | ''                 | features[0].filter: only a feature with a function
          window: 1h          | step: 1h           | "window" is missing
          """)
  void refusesBadInput(String before, String after, String message) {
    assertThatThrownBy(() -> parseView(TEXT.replace(before, after)))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("features.yaml:")
        .hasMessageContaining(message);
  }
}
