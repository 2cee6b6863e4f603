package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.LeaseTimes;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final long SECOND = 1_000_000_000L;
  private static final Lease NONE = new Lease(0, 0, 0, 0, 0, 0);

  @Test
  void leasesCountFromTheRequestAndNotFromTheGrant() {
    Lease lease = NONE.renew(5, SECOND, 2 * SECOND, 0, 0);
    assertThat(lease.mayRead(SECOND + LeaseTimes.READER_LEASE_NANOS - 1)).isTrue();
    assertThat(lease.mayRead(SECOND + LeaseTimes.READER_LEASE_NANOS)).isFalse();
    assertThat(lease.isValid(SECOND + LeaseTimes.LEASE_NANOS - 1)).isTrue();
    assertThat(lease.isValid(SECOND + LeaseTimes.LEASE_NANOS)).isFalse();
  }

  @Test
  void readerLeaseEndsWithTheLeaseOnAnEpoch() {
    Lease lease = NONE.renew(5, 0, 0, 0, 0).extendReading(LeaseTimes.LEASE_NANOS - 1);
    assertThat(lease.mayRead(LeaseTimes.LEASE_NANOS - 1)).isTrue();
    assertThat(lease.mayRead(LeaseTimes.LEASE_NANOS)).isFalse();
  }

  @Test
  void removalOfExpiredRowsPausesWhileOnlyTheDelegatesGrant() {
    Lease lease = NONE.renew(5, 0, 0, 0, 1_000_000).withEpoch(5, 60 * SECOND);
    assertThat(lease.limitRemovalTimeMicros(2_000_000)).isEqualTo(2_000_000);
    assertThat(lease.limitRemovalTimeMicros(50_000_000)).isEqualTo(4_000_000);
  }

  @Test
  void delayedGrantDoesNotSetClusterTimeBack() {
    Lease lease = NONE.renew(5, 0, 0, 0, 1_000_000).renew(5, 0, 2 * SECOND, 0, 1_000_000);
    assertThat(lease.getClusterTimeMicros(2 * SECOND)).isEqualTo(3_000_000);
  }
}
