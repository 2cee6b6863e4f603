# A writer token could write restored rows

**Found by** an independent tester of access control.

**How it showed.** A `writer` token saved a row of the kind `RESTORE` whose trailer had the highest epoch. No push, correction or replace load superseded it.

**Cause.** `AccessRules` checked the tables of a write but not its kind, and the trailer of a restored row is taken as it is.

**Fix.** The kind needs the `admin` role, and [a restore in progress](late-restore-writes-undo-replace.md).

**Test.** `RestoreAccessTest`.

**Cost.** None.
