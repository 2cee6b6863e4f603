package dev.genlock.protocol.control;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Roster;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The processes whose reader lease may rest on a grant of this registry node or delegate. */
public final class RecentGrants {
  /** In the order of the grants. */
  private final Map<Roster.Reader, Long> grantNanosByProcess = new LinkedHashMap<>();

  public void recordGrant(Roster.Reader process, long nowNanos) {
    removeExpiredGrants(nowNanos);
    grantNanosByProcess.remove(process);
    grantNanosByProcess.put(process, nowNanos);
  }

  /** Returns a view of the processes that had a grant within the reader fence time. */
  public Set<Roster.Reader> getGrantees(long nowNanos) {
    removeExpiredGrants(nowNanos);
    return grantNanosByProcess.keySet();
  }

  private void removeExpiredGrants(long nowNanos) {
    var times = grantNanosByProcess.values().iterator();
    while (times.hasNext() && nowNanos - times.next() >= LeaseTimes.READER_FENCE_NANOS) {
      times.remove();
    }
  }
}
