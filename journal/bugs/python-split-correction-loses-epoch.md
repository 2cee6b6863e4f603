# A split Python correction became two

**Found by** an independent tester of the clients.

**How it showed.** If a middle part had only tied rows, older rows were served and the history had two corrections.

**Cause.** The reply to the empty part had correction epoch 0, which Python took over.

**Fix.** The gateway returns the request's epoch, and Python keeps the first.

**Test.** `test_writes.py`.

**Cost.** None.
