# `call_rcu` waited for its own region

**Found by** a tester of the clients and connectors.

**Symptom.** Past the cap, each call inside a region of `rcu.hpp` took 1 s.

**Cause.** The test for an open section knew only liburcu's.

**Fix.** It counts regions too.

**Test.** `tests/cases/api/call-rcu-waits-for-own-region-at-cap`.

**Cost.** None expected.
