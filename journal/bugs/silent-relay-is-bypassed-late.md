# A silent relay was bypassed late

**Found by** a review of tests whose bounds had grown.

**Symptom.** With its original bound of 150 ms, `RelayRouterTest.silentRelayIsBypassedAndThenAvoided` failed at 255 ms.

**Cause.** a08be186 had raised the bypass timeout for all clusters, because it expired for almost every entry on [slow machines](../relay-groups.md).

**Fix.** The timeout is twice the longest recent wait for an acknowledgement. It is at least the planned path with a small margin, and at most its previous value, which slow machines therefore keep.

**Test.** That test has its original bounds again. `slowRelaysAreNotBypassedAfterTheFirstEntry` checks healthy relays whose acknowledgements take over 150 ms. The run on 48 machines was not repeated.

**Cost.** A primary on slow machines can repeat its first entries needlessly, until it has measured the delay.
