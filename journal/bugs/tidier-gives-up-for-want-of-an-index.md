# A full heap was never tidied, because its new index did not fit

- **Found by:** `Room.RandomHistoriesThatFillItAreApplied`, which failed in 15 of 32 runs. No release had the fault.
- **Symptom:** In a domain with no slack, an accepted change could not be applied, however often it was tried.
- **Cause:** The tidier first replaced an oversized index, and gave the table up if it had no span for that. Moving the rules would have emptied ten spans.
- **Fix:** The rules are moved even if the new index cannot be had yet. The test then passed 36 runs of 36.
