package dev.genlock.gateway.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.GenlockException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens the writers of a gateway. Opening one waits for a lease renewal, so that an acknowledged
 * retirement applies to the next write. If neither the registry nor enough lease delegates answer,
 * a write uses the previous writer, whose columns cannot have changed. Thread-safe.
 */
public final class WriterCache {
  private static final int MAX_COLUMN_COUNT = 100_000;

  private static final long LOOKUP_TIMEOUT_MILLIS = 200;

  private record Key(GenerationName source, @Nullable String revision) {}

  private final GenlockClient client;
  private final Cache<Key, SourceWriter> writers =
      Caffeine.newBuilder()
          .maximumWeight(MAX_COLUMN_COUNT)
          .<Key, SourceWriter>weigher(
              (_, writer) -> 10 + writer.getSource().definition().columns().size())
          .build();

  public WriterCache(GenlockClient client) {
    this.client = client;
  }

  public SourceWriter getWriter(GenerationName source, @Nullable String revision) {
    Names.checkWholeSource(source.name());
    Key key = new Key(source, revision);
    SourceWriter previous = writers.getIfPresent(key);
    if (previous == null) {
      SourceWriter opened = client.openWriter(source.name(), source.number(), revision);
      writers.put(key, opened);
      return opened;
    }
    try {
      // Completing the future also ends the lookup's retries.
      return client
          .openWriterAsync(source.name(), source.number(), revision)
          .completeOnTimeout(previous, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      writers.invalidate(key);
      throw e.getCause() instanceof GenlockException refusal ? refusal : e;
    }
  }
}
