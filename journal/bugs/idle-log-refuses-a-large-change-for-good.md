# An idle log refused a large change for good

**Found by** The tester of the protocol.

**Symptom** With a log of 8 MiB, a change of 5 MiB after one of 3 got "the log is full" at every try.

**Cause** The log was under `checkpoint_bytes`, so no trim was due, and a refusal asked for none. A record larger than the log got the same answer.

**Fix** A checkpoint is due if the largest record would not fit. A record of over seven eighths of the limit gets `kTooLarge`.
The opposite mistake went too: with a tiny `checkpoint_bytes`, the news of one checkpoint made the next due.

**Test** `tests/cases/store/idle-log-refuses-a-large-change-for-good` and `ProtocolLimits.*`.

**Cost** More checkpoints with a `log_limit_bytes` under 19 MiB.
