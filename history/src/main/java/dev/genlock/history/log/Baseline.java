package dev.genlock.history.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.protocol.codec.NullCheck;
import java.util.List;

/** The distributions of a training set's features, with which served values are compared. */
public record Baseline(String manifest, List<Feature> features) {
  /** {@code fingerprint} is that of the view generation, because another may have other units. */
  public record Feature(String name, String fingerprint, Distribution distribution) {}

  public static Baseline fromJson(String json) {
    try {
      Baseline baseline = JsonCodec.read(json.getBytes(UTF_8), Baseline.class);
      NullCheck.checkValue("baseline", baseline);
      return baseline;
    } catch (GenlockException e) {
      throw e.withContext("the baseline is not a .baseline.json file of training-set");
    }
  }
}
