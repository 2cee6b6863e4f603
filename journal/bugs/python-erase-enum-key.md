# `erase_keys` erased nothing for an enum member

**Found by** an independent tester of the clients.

**Symptom.** The key `Partner.ACME` was erased as the text `Partner.ACME`, although it is written as `acme`.

**Cause.** `_format_key` called `str`, which an enum overrides.

**Fix.** It uses the value of the base type, as writes do.

**Test.** `test_erased_enum_member_is_its_value`.

**Cost.** None.
