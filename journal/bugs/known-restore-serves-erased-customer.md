# A restore served customers who were erased after the backup

**Found by** an independent tester of backups and restores.

**How it showed.** `restore DIR` exited 0, and the row of a customer who was erased after the backup was `PRESENT`. The docs admitted it.

**Cause.** A missing `--erasures` was taken to mean that there were none.

**Fix.** The option is required, and is checked before the command connects. Naming the backup itself states that no key was erased after it. A salvage gets no exemption, because its directories may be old copies.

**Test.** `RestoreOptionsEndToEndTest.erasuresMustBeStated`.

**Cost.** Scripts that run `restore` without the option must add it.
