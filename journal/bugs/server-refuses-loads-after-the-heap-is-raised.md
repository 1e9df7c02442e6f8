# A running server refused loads after the heap was raised

- **Found by:** a tester.
- **Symptom:** After `down`, a larger `heap_bytes` and `up`, a remote load was refused as larger than the host's heap, though a local one was made.
- **Cause:** The server judged uploads by the cluster file that it had read at its start.
- **Fix:** Each load also asks the host's present domain for the heap.
- **Test:** tests/cases/remote/server-refuses-loads-after-the-heap-is-raised.
- **Cost:** Each remote load opens the domain once more.
