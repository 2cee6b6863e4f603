package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.protocol.security.Principal;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A question about a deployment's feature log. A gateway passes it on to the history node. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface LogQuery {
  /** The history node's route. The body is an encoded query, and the reply is JSON. */
  String PATH = "/log-queries";

  String deployment();

  /** Throws PERMISSION_DENIED. */
  void checkAccess(Principal principal);

  /** Finds the reads of one request. */
  record FindRequest(String deployment, String requestId) implements LogQuery {
    @Override
    public void checkAccess(Principal principal) {
      principal.checkRead(deployment, "");
    }
  }

  /** Recomputes the vectors of the last {@code period} from the history. */
  record CheckSkew(String deployment, Duration period) implements LogQuery {
    @Override
    public void checkAccess(Principal principal) {
      principal.checkMonitor();
    }
  }

  /**
   * Compares the values of the last {@code period} with a reference.
   *
   * @param baseline the JSON of a training set's baseline, or null for the default reference
   * @param savesBaseline makes {@code baseline} the deployment's default reference
   */
  record MeasureDrift(
      String deployment, Duration period, @Nullable String baseline, boolean savesBaseline)
      implements LogQuery {
    @Override
    public void checkAccess(Principal principal) {
      if (savesBaseline) {
        principal.checkDeploy(List.of(deployment));
      } else {
        principal.checkMonitor();
      }
    }
  }
}
