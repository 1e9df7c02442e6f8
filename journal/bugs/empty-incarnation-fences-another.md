# An empty `--incarnation` fenced whichever incarnation was silent

**Found by** a tester of the fixes.

**Symptom.** `host fence host1 --incarnation=$OLD`, with `OLD` unset, fenced a host that was only paused.

**Cause.** An empty value counted as none. Since 0.6.0, `--name=` had also come to give one.

**Fix.** An empty incarnation is refused. So is `--name=` for every option that takes a value, except `--author`. Flags and attached values are read as in 0.6.0.

**Test.** `tests/cases/operator/empty-incarnation-fences-another`.

**Cost.** None.
