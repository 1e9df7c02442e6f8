# `rules list --local` printed another cluster's table

**Found by** a tester of the operator's tools.

**Symptom.** Where two cluster files named one domain, it printed the other's rules with exit 0.

**Cause.** It opened the domain by name, and never asked whose it was.

**Fix.** It refuses a domain of another cluster or member, or that no agent has used. A moved folder or a copied segment is still listed,
since that may be the last copy.

**Test.** `tests/cases/classifier/local-list-prints-another-clusters-table`.

**Cost.** None expected.
