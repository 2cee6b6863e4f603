# A large correction from the Python client of 0.3.0 served each key's older row

**Found by** an independent test of old clients.

**Symptom.** 80,000 rows were confirmed, and all 40,000 keys served the older of their two.

**Cause.** That client joins its requests by three fields that 0.4.0 reserved and ignored, so each request became a correction that outranked the one before.

**Fix.** The gateway refuses such a request, from the client's first dry run on, so no row is written. It cannot join them, because a key's rows may reach different gateways.

**Test.** `RepeatedWriteTest.grpcRefusesAPartOfACorrectionThatRelease3HasSplit`.

**Cost.** Corrections of over 200,000 values or 4 MiB need the Python client of 0.4.0 or later.
