# Expiries waited while the root's own table lagged

**Found by** a tester.

**Symptom.** The root committed and the hosts applied, but rules stayed in force past their deadlines, as after a restart of the coordinators.

**Cause.** Only the root's own replica proposed expiries.

**Fix.** Once its replica is 0.4 s behind, the root asks a deputy: a standby, or else a host, that has applied the log. The root gives the time and logs the record, so no other clock counts.

**Test.** The case `expiries-wait-while-root-lags`.

**Cost.** One more request between members. A host that is asked searches each table that has deadlines, once after each load, and applies nothing meanwhile. It then keeps 40 bytes for each deadline.
