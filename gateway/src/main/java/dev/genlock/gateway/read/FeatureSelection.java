package dev.genlock.gateway.read;

import dev.genlock.client.FeatureReader;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A selection by references, as in {@link FeatureReader#select}.
 *
 * @param fingerprints those of the caller's manifest file by {@code view@N}, or empty if the
 *     references have the cluster's generation numbers
 */
public record FeatureSelection(List<String> references, Map<String, String> fingerprints)
    implements Selection<FeatureReader> {

  @Override
  public FeatureReader select(FeatureReader reader) {
    return fingerprints.isEmpty()
        ? reader.selectByClusterNumbers(references)
        : reader.select(references, name -> fingerprints.get(name.toString()));
  }

  @Override
  public int countFeatures(FeatureReader result) {
    return result.getFeatures().size();
  }

  @Override
  public List<String> listStrings() {
    return Stream.of(references, fingerprints.keySet(), fingerprints.values())
        .flatMap(Collection::stream)
        .toList();
  }
}
