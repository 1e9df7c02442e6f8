# A fence by hand left a host's earlier incarnation unfenced

**Found by** a tester of the fixes.

**Symptom.** After two crashes and a fence of the later incarnation, frees stayed held. No release had this.

**Cause.** The program's word on the earlier one [waited for its word on the later](host-that-crashes-twice-is-never-fenced.md), which was no longer asked for.

**Fix.** Once no later incarnation is left, the program is asked again.

**Test.** `tests/cases/members/fence-by-hand-strands-earlier-incarnation`.

**Cost.** None.
