# Python returned one vector for any number of entities

**Found by** an independent tester of the clients.

**How it showed.** A mapping of three entities gave one vector if all selected features were global.

**Cause.** Without key columns, only a DataFrame was counted.

**Fix.** `count_rows` takes the length of the mapping's columns.

**Test.** `test_readers.py`.

**Cost.** None.
