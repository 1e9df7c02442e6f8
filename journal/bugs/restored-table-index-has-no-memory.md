# A restored table's index had no memory

**Found by** a tester of the core.

**Symptom.** A segment was restored with plain `cp`. Once `/dev/shm` was full, lookups ended with SIGBUS.

**Cause.** A large index is an extent with `Backing::later`, which the first opener of a copy leaves to its owner. The table did not back it again.

**Fix.** Whoever first opens the table under the domain's new id backs its indexes, and throws if there is no room.

**Test.** The case `classifier/restored-table-index-has-no-memory`.

**Cost.** An index that was being built when the copy was made is backed whole.
