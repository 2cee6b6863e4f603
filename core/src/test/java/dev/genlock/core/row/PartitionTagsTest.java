package dev.genlock.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PartitionTagsTest {
  @Test
  void remedyForAGroupingNamesItsDeclaredSource() {
    assertThat(PartitionTags.createRefusal("orders.zone", "an entity is in two partitions"))
        .hasMessageContainingAll("to source orders and apply it.", "tie_order: created_time");
  }
}
