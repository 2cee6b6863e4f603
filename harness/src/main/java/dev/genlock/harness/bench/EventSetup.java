package dev.genlock.harness.bench;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Registers the views of an {@link EventWorkload}, and loads its initial events once. */
final class EventSetup {
  private static final int EVENTS_PER_BLOCK = 8192;

  private EventSetup() {}

  static void prepareViews(EventWorkload events, GenlockClient client, Consumer<String> progress) {
    AdminCalls admin = new AdminCalls(client);
    admin.applyDefinitions(events.formatDefinitions());
    List<String> views =
        events.getViews().stream()
            .filter(view -> view instanceof ViewDefinition)
            .map(view -> view.name() + "@1")
            .toList();
    admin.waitUntilReady(views, _ -> {});
    SourceWriter writer = client.openWriter(EventWorkload.SOURCE_NAME, 1, null);
    if (!isLoaded(events, client)) {
      progress.accept("Loading %,d events".formatted(events.countInitialEvents()));
      loadEvents(events, client, writer);
    }
  }

  /** A second load would have other times, and so add events. */
  private static boolean isLoaded(EventWorkload events, GenlockClient client) {
    try (var reader = client.openViewReader(events.getViews().getFirst().name(), 1)) {
      return reader.getVector(events.getEntities().getFirst().createKeyFields(0)).isPresent(0);
    }
  }

  private static void loadEvents(EventWorkload events, GenlockClient client, SourceWriter writer) {
    long nowMicros = client.getClusterTimeMicros();
    long eventCount = events.countInitialEvents();
    RowLayout layout = RowLayout.of(writer.getSource().definition());
    WriteMode mode = new WriteMode(ClientRequest.WriteKind.LOAD, null);
    LongStream.range(0, Math.ceilDiv(eventCount, EVENTS_PER_BLOCK))
        .parallel()
        .forEach(
            blockIndex -> {
              RowBlockWriter block = new RowBlockWriter();
              RowWriter row = new RowWriter(layout);
              long end = Math.min(eventCount, (blockIndex + 1) * EVENTS_PER_BLOCK);
              for (long index = blockIndex * EVENTS_PER_BLOCK; index < end; index++) {
                events.appendInitialEvent(block, row, writer.getSource().id(), index, nowMicros);
              }
              writer.writeBlock(block.toByteArray(), mode);
            });
    Instant asOf = Timestamps.toInstant(client.getClusterTimeMicros());
    client.callAdmin(
        new AdminRequest.SealLoad(
            EventWorkload.SOURCE_NAME,
            1,
            eventCount,
            eventCount,
            asOf,
            Timestamps.toInstant(nowMicros),
            false,
            Watermark.BEGINNING));
  }
}
