# A host that had joined again during a disk stall stayed out after a reboot

- **Found by:** a tester of the fix for [hung-host-disk-silences-its-agent](hung-host-disk-silences-its-agent.md), which caused it.
- **Symptom:** `host join` succeeded, but the folder said that the host had left.
- **Cause:** The leave's write was given up, and took effect later. The join saw nothing to write.
- **Fix:** After such a leave, a join writes the file all the same.
- **Test:** tests/cases/store/joined-host-stays-out-after-a-disk-stall.
- **Cost:** A host that has left while its disk hangs joins only once the disk answers.
