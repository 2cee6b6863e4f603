package dev.genlock.core.image;

/**
 * The cluster versions. {@link ClusterImage#clusterVersion} names the formats that every store and
 * registry node understands, and never falls. It guards formats only: no rule depends on it.
 * Versions below {@link #SUPPORTED} occur only in stored data, which is converted when it is read.
 */
public final class ClusterVersion {
  /** Release 0.1.0, which stored no version. */
  public static final int UNVERSIONED = 1;

  /** Release 0.2.0. */
  public static final int INITIAL = 2;

  /** Release 0.4.1. Releases 0.3.0 and 0.4.0 stored the versions 3 and 4. */
  public static final int RELEASE_0_4_1 = 5;

  /** The versions at which this build can be a member of a cluster. */
  public static final VersionRange SUPPORTED = new VersionRange(RELEASE_0_4_1, RELEASE_0_4_1);

  private ClusterVersion() {}
}
