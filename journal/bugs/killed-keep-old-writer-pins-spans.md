# Each version that a killed `keep_old` writer leaks pins a span (open)

**Found by** a tester.

**Symptom.** With a load after each kill, 328 KiB of leaked versions held 249 MiB, and loads were refused.

**Cause.** A kept version is its caller's, and [outlasts its table](kept-old-version-is-swept-by-a-switch.md). Its span then serves no later table, since each table has spans of its own.

**Fix.** None. The domain cannot free the version when its writer dies: another process may have been given it, and its readers are under another tracker. Later tables would have to share such spans, which the sweep of a table cannot do yet.

**Test.** The case `killed-keep-old-writer-pins-spans` is expected to fail.

**Cost.** None.
