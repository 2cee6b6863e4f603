package dev.genlock.core.image;

import java.util.List;

/**
 * The store processes that extend leases while the registry does not, on the epochs from {@code
 * firstEpoch} to the start of the next term. The registry relies on an epoch only after it is
 * <i>confirmed</i>: no quorum of any term can still extend a lease on an older one.
 *
 * <p>A full quorum extends both leases. A majority extends the reader lease, and also the epoch
 * lease once a full quorum has <i>pledged</i> in this term. Each of these quorums intersects the
 * members that confirm an epoch: {@link #getBlockingCount} of any kind, or {@link
 * #getUnpledgedBlockingCount} that have not pledged. See journal/lease-delegates.md.
 *
 * @param members sorted by node id; empty if nobody extends leases
 */
public record DelegateTerm(long firstEpoch, List<Member> members) {
  public static final int MAX_MEMBER_COUNT = 5;

  /**
   * One process of a store node.
   *
   * @param stopped true if the process is known to have ended, which silence does not prove
   */
  public record Member(String nodeId, long incarnation, boolean stopped) {
    public Roster.Reader toProcess() {
      return new Roster.Reader(nodeId, incarnation);
    }
  }

  public DelegateTerm {
    members = List.copyOf(members);
  }

  public boolean hasMember(Roster.Reader process) {
    return members.stream().anyMatch(member -> member.toProcess().equals(process));
  }

  public int getMajorityCount() {
    return members.size() / 2 + 1;
  }

  /** Returns the size of a full quorum: all members, or four of five. */
  public int getFullQuorumCount() {
    return Math.max(1, Math.min(members.size(), MAX_MEMBER_COUNT - 1));
  }

  /** Returns the size of the smallest set that intersects every majority. */
  public int getBlockingCount() {
    return members.size() - getMajorityCount() + 1;
  }

  /** Returns the size of the smallest set that intersects every full quorum. */
  public int getUnpledgedBlockingCount() {
    return members.size() - getFullQuorumCount() + 1;
  }
}
