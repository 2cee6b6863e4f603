package dev.genlock.gateway.read;

import dev.genlock.client.FeatureReader;
import java.util.List;

/** The features that a request names. It is a cache key, so equal ones create equal results. */
public interface Selection<T> {
  /** Selects from the reader of a whole manifest. */
  T select(FeatureReader reader);

  int countFeatures(T result);

  /** Returns the strings that this selection retains. */
  List<String> listStrings();
}
