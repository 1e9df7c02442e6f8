# A torn copy opened, if its only user had no housekeeper and no processor

**Symptom.** `cp` ran while such a handle rewrote a region. The copy opened, with pages over 100 rounds apart.

**Cause.** Use showed only in places of the roster, and that handle has none.

**Fix.** Every handle holds a sentinel; see [segment-copies.md](../segment-copies.md).

**Test.** `tests/cases/host/copy-opens-torn-beside-region-writer`, and `Identity.ACopyIsRefused*`.
