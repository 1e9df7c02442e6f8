# The breach alert did not fire in its test

**Symptom.** `test_a_fenced_host_returns_and_the_root_changes` waited in vain for `GracetreeBreach` once in CI, and in 3 of 56 other runs. The root had reported the breach, and its counter was 1.

**Cause.** The product was wrong. A coordinator answered a scrape from its state at its last tick, so for up to 100 ms a new root said that it was none, though it was accepting changes. When `up`, an insertion and the first scrape all ended within that time, the baseline had `gracetree_cluster_has_root 0` and no counter, and the alert needs a rise. It takes a quick machine, which is why 454 runs under load, and 300 more, showed nothing.

| Trial | Result |
|---|---|
| The test's set-up on the unchanged program, at raised priority | 1 baseline of 40 lacked the counter: the quickest, which ended 72 ms after the election. The next quickest took 118 |
| A trial build with ticks of 400 ms, whose election follows a tick | 6 of 6 lacked it, and the test failed at the same step as in CI |
| That build with the fix | 0 of 6 |
| Values that promtool might not parse: exponents, NaN, infinities, 2^64 | The alert fires with each |

**Fix.** A coordinator that was no root at its last tick looks again before it says so. The test still waits for a baseline with the counter, since a scrape may also time out. A failure now prints promtool's output, the series before and after, the status and the agents' logs.

**Test.** `NodeStatus.ARootThatHasAcceptedARecordGivesASummary` failed 8 of 10 runs without the fix.

**A second cause** was that [the report could die with its root](breach-report-dies-with-its-root.md).
