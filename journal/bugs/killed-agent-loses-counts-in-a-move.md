# A kill while counters moved could lose packets

**Symptom.** Packets were missing from a counter if the agent was killed while it gathered counters, or if a reader then stood still for 10 s inside `Table::count`.

**Cause.** A copy started from the old column's sum. Only the agent's own memory said that the old column's later additions were still to be carried over, and it waited for them for 10 s at most.

**Fix.** The copy starts empty and names the old column in the heap, and a count is the sum of both. After a grace period the agent stores the old sum beside the copy, and then clears that name. Each step can be repeated, and none changes the count.
This takes two more rows in a page, and `Table::count` does no more work.

**Test.** `Crash.APacketThatIsCountedAfterAMoveAndAKillIsKept`. It fails if a successor frees the old column at once, which the random kills of `Crash.CountersStayExactThroughKillsWhileTheyMove` do not notice.
