# With three coordinators, `down` removed the last copies though no archive could be read

**Found by** a reader of the code, and shown by a tester of storage.

**Symptom.** The archives' databases were zeroed under three running coordinators. `down` removed every replica, and the next `up` found no root.

**Cause.** `down` read the log only if there was one coordinator. Otherwise it believed `holds_data`, for which no stored batch is read. A holder
whose folder had gone also counted as sound.

**Fix.** Before the stop, `down` asks each local holder's etcd where its own log ends and which batches have left it. After the stop it follows that
holder's archive by its hashes from there back to the trim, and checks that etcd's log reaches as far and that its database has a header and its full
length. Only a root on another machine, which keeps its own replica, is taken at its word.

**Test.** `tests/cases/store/down-trusts-three-coordinators-stores`.

**What is left.** The pages of etcd's database are checked only by the running etcd.

**Cost.** `down` reads one archive whole.
