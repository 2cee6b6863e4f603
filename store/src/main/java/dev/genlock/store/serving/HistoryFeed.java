package dev.genlock.store.serving;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.lease.NodeSession;
import java.util.List;

/** Answers the history node's requests that concern no shard. Node loop only. */
final class HistoryFeed {
  private HistoryFeed() {}

  static ClientReply.Sources describeSources(
      NodeSession session, ClientRequest.DescribeSources request) {
    ClusterImage image = session.getImage();
    return new ClientReply.Sources(
        session.getClusterId(),
        image.epoch(),
        session.getClusterTimeMicros(),
        session.getLease().watermarks().listAll(),
        image.epoch() <= request.knownEpoch()
            ? null
            : new ClientReply.SourceLayout(
                List.copyOf(image.keyspaces().values()),
                List.copyOf(image.sources().values()),
                image.erasures().isEmpty() ? 0 : image.erasures().lastEntry().getValue().epoch(),
                image.erasures().size()));
  }
}
