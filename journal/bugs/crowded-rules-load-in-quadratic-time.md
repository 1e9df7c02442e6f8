# Rules on one address pair took quadratic time to load

**Found by** a reader of the manual, which gave it as a limit.

**Symptom.** Loading 80,000 again took 27 s, and at 160,000 one change was reported as a stall.

**Cause.** Each rule walked its whole crowd twice: to find a slot, and to find the live rule with its match. An erasure walked it too.

**Fix.** An index notes, for its seven largest crowds, how far their overflow counts are stuck, and insertions and erasures begin there. A
load sorts each live crowd once.

**Test.** `Load.RulesOnOneAddressPairAreLoadedAgainAndEditedInLinearTime`, which loads 400,000 twice and makes 100,000 changes, in about 2
s.

**Cost.** The notes lie in padding, so the format is unchanged. Lookups still read a crowd one by one.
