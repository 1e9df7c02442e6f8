# A fenced host's reader was not killed if its main thread had ended

**Found by** a reader of the code.

**Symptom.** A running host was fenced by mistake. Its agent stopped, and left that reader in its section.

**Cause.** The agent kills only a process that has mapped the domain. It read the first thread's mappings, and one that has ended shows none.

**Fix.** It looks at each thread's.

**Test.** `tests/cases/members/fence-spares-reader-whose-main-thread-ended`.

**Cost.** None.
