# Each version that a killed `keep_old` writer leaks pinned a span

**Found by** a tester.

**Symptom.** With a load after each kill, 328 KiB of leaked versions held 249 MiB, and loads were refused.

**Cause.** A kept version is its caller's, and [outlasts its table](kept-old-version-is-swept-by-a-switch.md). Its span then served no later table, since each table has spans of its own.

**Fix.** The sweep leaves such a span to no pool, and the next structure that needs blocks of its size takes it over. That structure's sweep passes the kept versions as the first did.
The version itself still leaks: another process may have been given it, and its readers are under another tracker.

**Test.** The case `killed-keep-old-writer-pins-spans`.

**Cost.** Blocks outside any structure no longer use the rest of such a span.
