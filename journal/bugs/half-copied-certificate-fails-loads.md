# A half-copied certificate failed every load

**Found by** a tester of the operator's tools.

**Symptom.** While a host had its new certificate but not yet its key, it could fetch no file.

**Cause.** Fetches, the archive and etcd's clients each read the files afresh. Only the transport remembered the last pair
that fitted.

**Fix.** All of a process's `TlsSource`s of the same files share one reading.

**Test.** `tests/cases/operator/half-copied-certificate-fails-loads`.

**On the way.** The reading is shared through a table in the process, by path, so a new user of the certificates cannot
bypass it by making a source of its own.

**Cost.** None expected.
