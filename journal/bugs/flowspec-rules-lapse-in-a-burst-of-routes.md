# The FlowSpec example let every rule expire in a burst of routes

**Found by** a tester of clients and connectors.

**Symptom.** A minute after a peer announced 25,000 routes, the table was empty.

**Cause.** Each new route was tried by a dry run of its own, with no renewal until all were done. A route's age was part of its key.

**Fix.** New routes are tried together, and halved only if some are refused. Rules are renewed between tries and before each load, in changes of bounded size.
A load that is refused with counters is tried without.

**Test.** `tests/cases/classifier/flowspec-rules-lapse-in-a-burst-of-routes`, which fails on 0.6.0.

**Cost.** None.
