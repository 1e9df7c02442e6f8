# A rejection as malformed always named the first edit

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** `ChangeReceipt::edit` was 0 whichever edit was out of range.

**Cause.** The record of such a change is one byte, so no replica knows the edit.

**Fix.** `RuleClient::submit` fills it in. A program that uses `encode` and `interpret` itself still gets 0.

**Test.** The case `classifier/malformed-rejection-names-the-first-edit`.

**Cost.** One more check of each edit.
