# The packaging test's planted early free was not always a race

**Symptom.** `tests/api/installed/checkers` failed once in CI at `slots-guarded`, and printed no reason.

**Cause.** The test was wrong. It overwrote old blocks beside readers that ran freely, and demanded a report from ThreadSanitizer. On crowded cores, often no reader was inside
a section at any of the overwrites, so there was no race to report: 31 of 60 such runs had none. The program also exited with 1 in that mode whatever happened, which hid the script's message.

**Fix.** One reader now stays in its section until the block is overwritten. The race was reported in 80 of 80 crowded runs, with a guard and when busy. The five other interfaces missed none in 80.
