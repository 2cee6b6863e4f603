package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.control.RegistryMessage;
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
  void witnessesCannotExtendTheLeaseOnAnEpoch() {
    Lease lease = NONE.renew(5, 0, 0, 0, 0).extendReading(LeaseTimes.LEASE_NANOS - 1);
    assertThat(lease.mayRead(LeaseTimes.LEASE_NANOS - 1)).isTrue();
    assertThat(lease.mayRead(LeaseTimes.LEASE_NANOS)).isFalse();
  }

  @Test
  void delayedGrantDoesNotSetClusterTimeBack() {
    Lease lease = NONE.renew(5, 0, 0, 0, 1_000_000).renew(5, 0, 2 * SECOND, 0, 1_000_000);
    assertThat(lease.getClusterTimeMicros(2 * SECOND)).isEqualTo(3_000_000);
  }

  @Test
  void readingIsExtendedOnlyFromTheOldestRequestOfAMajority() {
    WitnessGrants grants = new WitnessGrants();
    assertThat(grants.record(createGrant(1), 10)).isNull();
    assertThat(grants.record(createGrant(1), 30)).isNull();
    assertThat(grants.record(createGrant(2), 20)).isEqualTo(20);
    assertThat(grants.record(createGrant(3), 40)).isEqualTo(30);
  }

  private static RegistryMessage.WitnessGrant createGrant(int port) {
    return new RegistryMessage.WitnessGrant(0, new Address("registry", port), 3);
  }
}
