# The corrections of future rows that earlier releases stored

## The problem

Release 0.3.0 corrected a row dated at 990 at the present time, 810, and revoked the time 990. It promised to serve the producer's rows after 810.
[Reading that trailer as a position at 990](row-position.md#stored-rows) hid those rows. After a load with an as-of time between the two, a replay of the revoked row was served.

## Options

| Option | Result |
|---|---|
| Lift the rows in between to 990, in the merge operator | Not built. It is not associative: a row can lose to the revoked row before either meets the correction. |
| Refuse a load or rollback whose as-of time is in the period | Not built. It needs a new failure of a merge, and leaves the plain write. |
| Move the revoked times to a table of their own at the upgrade | Not built. Backups, reshards and snapshots would all have to carry it. |
| Revoked times are a filter, carried by the key's served row (chosen) | No release adds revoked times any more, so the filter is constant. What passes it merges in the total order. |

`LegacyCorrections` holds the rule. A winner inherits the times until a written row supersedes them. A merge that omits the row copies a placeholder with the times, which a loaded row inherits.
A row expires by its latest revoked time. A merge now looks up the served row for each written row that it copies, as 0.3.0 did.

Corrections of 0.2.0 had the same wrong answer. Rows between such a correction and its barrier inherit the barrier again.

## Limits

- The filter needs the correction to be there. A replay that reaches a key before a restore has written that key can still displace a row in between.

## Training sets

We first gave training sets the present rule for every correction, and believed that they could not tell which release had made one. That omitted the producer's rows between a correction and the future row, for up to 5 minutes.
But a store now acknowledges no correction while the stored row is dated in the future. A correction that was acknowledged before that row's time is therefore an old one, and for any other the two rules agree.
So `CorrectionHistory` has the rule of 0.3.0 again, with its tests, and the manual defines a correction's created time as its acknowledgement.

## Tests

`LegacyTrailerTest` has both variants, a new correction on top of an old one, and 200 seeded orders of arrival with pushed and stream rows, for both releases.
