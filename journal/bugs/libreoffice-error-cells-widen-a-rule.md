# LibreOffice's failed cells in some languages dropped or widened a rule

**Found by** a tester of the clients and connectors.

**Symptom.** `#REF !` or `#SAKNAS` began a remark, and the load exited with 0.

**Cause.** French has a space before the closing mark, and some translations of `#N/A` have no mark.

**Fix.** A cell may end with a space and a mark. A word in capitals between two cells of data is a failed cell, whatever it says. The names with no mark were completed from every translation that Debian has of LibreOffice 7.4, and all 194 spellings were tried as the first, a middle and the last cell.

**Test.** The case of this name, which failed before.

**Cost.** A remark of those shapes needs a space after its `#`.
