# Counters that come and go behind a stalled reader paused a host

**Symptom.** Once about 196,000 counters had been made behind a stalled reader, or sooner if they filled the heap, its host applied nothing until that reader left.

**Cause.** A removed counter's column is used again only after a grace period, since the reader may be about to add to it, and every counter needed a column.

**Fix.** A counter with no column counts in its home, which can be used again at once. See [counters.md](../counters.md).

**Tests.** The case `counter-churn-waits-for-a-stalled-reader`, and `Counting.GoesOnBehindAStalledReaderWhoseLatePacketsReachNoOtherRule`.
