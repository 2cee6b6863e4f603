package dev.genlock.core.image;

/**
 * The cluster versions. {@link ClusterImage#clusterVersion} names the formats and features that
 * every store and registry node understands. A release that adds a command, message or field
 * between nodes defines a version here, and produces the addition only once the image has reached
 * that version. The version never falls.
 */
public final class ClusterVersion {
  /**
   * The state that release 0.1.0 stored. It holds only while that release's log is replayed, whose
   * commands must have their original effect. The first leader then raises it to its own version.
   */
  public static final int UNVERSIONED = 1;

  /** Release 0.2.0. */
  public static final int INITIAL = 2;

  /**
   * Release 0.3.0. The registry replays old logs through the current code, so a rule of its state
   * machine that differs from release 0.2.0 applies only from this version on.
   */
  public static final int RELEASE_0_3 = 3;

  /** The versions at which this build can be a member of a cluster. */
  public static final VersionRange SUPPORTED = new VersionRange(INITIAL, RELEASE_0_3);

  private ClusterVersion() {}
}
