# A test's flood could pass its client's own limit

**Symptom.** `Overload.TheClientRefusesAFloodItselfUntilItEndsAndTheAgentCountsThat` failed 14 of 100 runs under ThreadSanitizer on crowded cores.
Either its `synchronize()` was refused within 0.3 ms as busy, or the agent had counted too few refusals.

**Cause.** The product did as documented. The fixture offers 40 MB a second and assumed that this stays under the client's limit of 32 MiB without an answer.
That is false once the agent is 0.8 s late. The client then refuses every kind of request, and does not report those refusals to the agent.

**Fix.** The flood pauses while 30 MiB are unanswered. Its rate below that, and every check, are as they were.
