# Pushes that replaced a stopped input hid the pause

**Found by** an independent test of clients and connectors. It has the cause, the fix and the test of [closing-push-input-hides-gap](closing-push-input-hides-gap.md).
