# A DPDK id that went online as it was unregistered was unprotected once registered again

**Found by** a tester. 0.6.0 crashes in that program.

**Symptom.** A token was over under an id that was registered and online.

**Cause.** The unregistration read whether the id was online before it evicted it, and `thread_online` did not look again.

**Fix.** The eviction swaps the record. After its fence, `thread_online` checks that the id is still its thread's, and otherwise takes it anew.

**Test.** The case of this name.

**Cost.** One more comparison in `thread_online`.
