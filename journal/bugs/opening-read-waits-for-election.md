# A read that opens a manifest or view waits for an election (not a bug)

**Reported by** an independent tester: during a registry election, `POST {view}/vectors` and a gateway's first read of a manifest had no reply after 5 s.

**Finding.** The deadline of 2 s applies once the manifest is open, and opening has 30 s, as `docs/http-api.md` has said since before 0.2.0.
By the code, both requests open a reader first. The page now names them. The case was not run again.
