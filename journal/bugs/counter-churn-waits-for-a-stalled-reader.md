# Counters that come and go behind a stalled reader pause a host

**Symptom.** Once about 196,000 counters have been made behind a stalled reader, or sooner if they fill the heap, its host applies nothing until that reader leaves.

**Cause.** A removed counter's column is used again only after a grace period, since the reader may be about to add to it. The cap on retired bytes does not count columns, so the root goes on accepting changes.

**Why it is open.** Using a column sooner could give a packet to the wrong rule. Declaring 2 KiB for each would refuse large changes that fit today, and a client cannot tell which replacements make a counter.
A fix needs the root to limit held counters as it limits held bytes.

**Test.** The case `counter-churn-waits-for-a-stalled-reader`, which is expected to fail.
