# A kill during the default domain's first use took its name for good

**Found by** a tester of the one-host library. 0.4.0 has it too.

**Symptom.** A program with `GRACETREE_DOMAIN=app` was killed as it started. Every later run was named `app.PID`, and `app` stayed, dead and empty.

**Cause.** The region that marks a default domain was made after the file had its name. A file without it was taken for an ordinary domain, which is never removed.

**Fix.** A segment records its purpose before it is linked, in a word that was padding. The region still marks those that 0.4.0 made.

**Test.** `tests/cases/api/kill-at-first-use-takes-the-default-domains-name`.

**Cost.** None.
