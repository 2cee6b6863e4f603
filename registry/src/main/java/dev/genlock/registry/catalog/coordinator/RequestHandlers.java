package dev.genlock.registry.catalog.coordinator;

import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The handler of each type of administrative request. */
final class RequestHandlers {
  private static final Map<Class<?>, RequestHandler<?>> HANDLERS_BY_TYPE =
      Stream.of(
              BackupHandlers.createHandlers(),
              ClusterHandlers.createHandlers(),
              DefinitionHandlers.createHandlers(),
              ErasureHandlers.createHandlers(),
              FeatureHandlers.createHandlers(),
              HistoryNodeMonitor.createHandlers(),
              GenerationHandlers.createHandlers(),
              LoadHandlers.createHandlers(),
              ManifestHandlers.createHandlers(),
              RolloutHandlers.createHandlers(),
              StatusHandlers.createHandlers(),
              WriterHandlers.createHandlers())
          .flatMap(List::stream)
          .collect(Collectors.toUnmodifiableMap(RequestHandler::getType, handler -> handler));

  private RequestHandlers() {}

  static RequestHandler<?> get(AdminRequest<?> request) {
    return Objects.requireNonNull(
        HANDLERS_BY_TYPE.get(request.getClass()), request.getClass().getName());
  }

  static Set<Class<?>> getRequestTypes() {
    return HANDLERS_BY_TYPE.keySet();
  }
}
