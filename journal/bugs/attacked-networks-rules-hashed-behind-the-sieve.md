# An attacked network's port rules were hashed behind a block list's sieve

**Found by** `classifier-bench rule-sets attacked:1000000`, before any release had it.

**Symptom.** Three loads of one file gave 10.0, 19.3 and 7.9 million lookups a second.

**Cause.** A sieve has eight places for tuples. The list's prefixes take five to eight, as the order of the load's threads has it, and the network's tuples filled the rest.
The division judged only how far all eight were spread together. Every packet for the network passed its one cell, and searched those tuples as well as the trees.
In twelve loads, the seven that hashed none of them ran at 19 to 26 million, and the five that did at 10 to 16.

**Fix.** Each tuple is judged. At least half of its sampled rules must have their cells to themselves, among the rules of all tuples. One with ports or a protocol needs eight such rules.

**Test.** `SiftedForest.PortRulesOfOneNetworkBehindABlockListGetTrees`.

**On the way.** Asking eight of every tuple sent a list's rare lengths to the trees, which cost up to 10%.
