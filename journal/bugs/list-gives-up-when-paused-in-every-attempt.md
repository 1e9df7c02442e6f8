# `rules list` gave up if it was starved in every attempt

- **Found by:** a tester.
- **Symptom:** A list that gets no core while about 65,000 edits are made starts again. After 17 attempts and its timeout it failed, though it had hardly run.
- **Cause:** A list is corrected to one revision from a ring of the latest edits, which the replica overwrites without waiting. Time without a core counted against the timeout.
- **Fix:** Only the time that the list has run counts, after those attempts. A replica that waited for it would let a paused command stop a host.
- **Test:** tests/cases/classifier/list-gives-up-when-paused-in-every-attempt.
- **Cost:** On a crowded machine, a list that cannot keep up fails later than its timeout.
