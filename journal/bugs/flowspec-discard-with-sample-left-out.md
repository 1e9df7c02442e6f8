# The FlowSpec example's table differed from its routes

**Found by** a tester of clients and connectors.

**Symptom.** A route that discards and samples had no rule. Nor had one with `port` beside `source-port`, or with several kinds of fragment. `destination-port >=0` took later fragments.
A route that limits a rate lost its traffic to a wider route that discards.

**Cause.** Components and actions were translated one by one, with no regard to the others.

**Fix.** A rate of 0 discards whatever else is asked. Ports, protocols and fragments are worked out together. A route with another action passes its traffic if a later route could discard it.

**Test.** `tests/cases/classifier/flowspec-discard-with-sample-left-out`, which fails on 0.6.0.

**Cost.** None.
