# One table's scattered rules stopped another's changes for good

**Found by** the author of the case for [a change that waits](change-waits-for-held-frees-near-the-room.md).

**Symptom.** On a healthy cluster, replacements had spread the rules of three tables over most of the heap. An accepted change of a fourth was never
applied, and a load that had room was refused for a full heap.

**Cause.** A host that was short packed only the table in hand. Creating a table, or a counter, packed none.

**Fix.** Every shortage also packs those sizes of the other tables that lie in more spans than they need. An agent frees every table's fillers as it starts, in case the last was killed meanwhile.

**Test.** The cases `scattered-table-stops-another` and `scattered-table-refuses-anothers-load`, and `TablesOfAHost.TheNextAgentFreesTheFillersOfOneThatIsNotEdited`.

**Cost.** A host that is short reads every table's index.
