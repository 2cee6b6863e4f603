# A salvage dropped all rows of a replica that had missed a replace load

**Found by** a review of the code, and reproduced by a developer on real processes.

**How it showed.** One of four store nodes was down during a replace load. After `salvage --accept-data-loss` from it and one other, 294 of 600 keys were `NOT_FOUND`, although both versions had them.

**Cause.** `RowSpool` saved only the newest version that any shard served. Only a shard with enough replicas is sure to have staged that version.

**Fix.** A shard with too few replicas also keeps the rows that it serves, except those of an undone load, as after `shard recover`. The source's gap closes the gate as before.

**Test.** `RowSpoolTest`.

**Cost.** Such a shard serves keys that the missed load deleted. The printed row count includes a key twice if the shard had staged it too.

**Not covered.** If a replica's version has expired from the layout, an undone load's rows are kept.
