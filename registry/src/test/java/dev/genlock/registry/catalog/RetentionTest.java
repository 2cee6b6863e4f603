package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DefinitionsReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest extends CatalogFixture {
  @Test
  void retentionChangesNeitherGenerationsNorManifestIds() {
    apply(formatRetention("never") + formatView("prep", 1, "2h"));
    Manifest before = call(new AdminRequest.GetManifest(createManifest("prep@1:*")));

    DefinitionsReply reply = apply(formatRetention("30d") + formatView("prep", 1, "2h"));

    assertThat(reply.sources().getFirst().generation()).isEqualTo(1);
    assertThat(reply.views().getFirst().generation()).isEqualTo(1);
    assertThat(findSource(1).definition().retention()).isEqualTo(DAY.multipliedBy(30));
    assertThat(before.toJson()).doesNotContain("retention");
    Manifest after = call(new AdminRequest.GetManifest(createManifest("prep@1:*")));
    assertThat(after.id()).isEqualTo(before.id());
    assertThat(Manifest.fromJson(after.toJson())).isEqualTo(after);
  }

  @Test
  void retentionBelowTheStalenessOfAnyUnretiredViewIsRefusedWhicheverComesFirst() {
    apply(formatRetention("2h") + formatView("prep", 1, "2h"));
    for (String maxStaleness : List.of("3h", "never")) {
      assertRefused(ErrorCode.INVALID_ARGUMENT, createApply(formatView("later", 1, maxStaleness)))
          .contains("retention 2h of source stats@1", "max_staleness " + maxStaleness, "later@1");
    }

    apply(formatView("prep", 1, "1h"));
    call(new AdminRequest.StopView("prep", 1, false));
    assertRefused(ErrorCode.INVALID_ARGUMENT, createApply(formatRetention("1h")))
        .contains("prep@1");

    call(new AdminRequest.RetireView("prep", 1, false));
    apply(formatRetention("1h"));
    assertThat(findSource(1).definition().retention()).isEqualTo(HOUR);
  }

  @Test
  void longerRetentionKeepsTheFloorThatTheShorterOneReached() {
    apply(formatRetention("2d"));
    apply(formatRetention("1d"));
    assertThat(findSource(1).expiredBeforeMicros()).isNull();
    long floorMicros = Timestamps.toMicros(getNow().minus(DAY));

    apply(formatRetention("3d"));
    advanceTime(HOUR);
    apply(formatRetention("never"));

    assertThat(findSource(1).expiredBeforeMicros()).isEqualTo(floorMicros);
  }

  private static String formatRetention(String retention) {
    return formatSource("initial_load: none, max_lag: never, retention: " + retention);
  }
}
