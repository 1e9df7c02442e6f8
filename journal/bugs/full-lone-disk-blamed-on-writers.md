# A lone coordinator's full disk was blamed on the writers

**Symptom.** With the disk full and the last segment nearly used up, every change was refused with "too many requests are waiting", and `status` showed a healthy root.

**Cause.** The batch needed a new segment and failed, so the root stepped down. Its claim of the next epoch was small enough to fit, so it was back at once, and no host was
ever without a root for long enough to say so.

**Fix.** After a failed commit the log takes no other until it has a spare segment.

**Test.** `tests/cases/store/full-lone-disk-blamed-on-writers`.
