# A host that left with a full heap could not join again

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** A replica waited for frees that a stall elsewhere held, and its host left. After the stall, `host join` said "still applying its last records"
until the agent was restarted.

**Cause.** A join waited for the last session's batches to be applied. One of them needed frees, and only a session hears of those.

**Fix.** If the replica is failing, a join drops the batches that wait. The new session starts from where the replica stands, as after a restart of the
agent, and gets them again with the news of frees. A replica that is only slow is still waited for.

**Test.** `tests/cases/members/host-that-left-with-full-heap-cannot-join`.

**Cost.** None.
