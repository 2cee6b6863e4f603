# The steps of a restore could not repeat a shortened retention

**Found by** an independent test of the manual's new order of steps.

**Symptom.** Step 4 repeats each `apply`. One that shortens a retention was refused until an older view was retired, which needs a promotion, and promotions are refused until step 6.

**Cause.** The steps named no retirements. Before, they had put the promotions into step 4, where they are refused.

**Fix.** The manual defers such a retention until after step 7, which now has the retirements too. That is the order of the find's control.

**Test.** None checks the text.
