# A lookup in the console changed a deployment's health

It has the cause, the fix and the test of [a lookup that rolled back a model](console-lookup-rolls-back-model.md): a diagnostic read now counts in no statistics.
