# Port rules for one network made its packets slow

**Symptom.** Behind a large block list, 900 port rules for an attacked network made its packets tens of times slower. Some loads of one file were slow and others were not.

**Cause.** The table was too large for trees, and hashing searches the rules of one address pair one by one. Their tuples depended on the order in which threads placed them.

**Fix.** [Trees at any size](../classifier-forest.md), planned from the rules in sorted order.

**Test.** `OneForest.PortRulesForOneNetworkAreCutApart`, `OneForest.AWriterCompilesALargeTableByItself` and `OneForest.TheSameRulesInAnyOrderLoadAsTheSameTrees`.
