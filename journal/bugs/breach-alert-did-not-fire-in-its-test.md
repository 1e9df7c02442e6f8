# The breach alert did not fire in its test

**The cause is not confirmed.** `test_a_fenced_host_returns_and_the_root_changes` waited in vain for `GracetreeBreach` once in CI, and 3 of 56 runs beside compilers timed out, seemingly at the same step.

**What is known.** In those three the root had reported the breach, and a scrape gave its counter as 1. The alert needs a rise, so the likely cause is that the test's baseline lacked the counter. A scrape lacks it when no root answers.

**Change.** The test now waits for a baseline that has the counter. No check changed. In 454 further runs under load, with and without that wait, neither the failure nor such a baseline was seen, so this may not be the cure.
