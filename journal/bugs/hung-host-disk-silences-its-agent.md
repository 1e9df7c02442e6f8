# A revocation or a leave silenced a host whose disk hung

- **Found by:** the developer of the fix for loads beside a hung disk.
- **Symptom:** After any revocation, or `host leave`, the host's agent answered nobody, and held every free.
- **Cause:** The event loop wrote those files itself.
- **Fix:** `TimedWrite` gives up after 1 s, so a hung disk is treated as a full one is. A retry takes the result of the write that was left behind, so a slow disk still succeeds.
- **Test:** tests/cases/store/hung-host-disk-silences-its-agent.
- **Cost:** The event loop still waits 1 s, once for each of the two files.
