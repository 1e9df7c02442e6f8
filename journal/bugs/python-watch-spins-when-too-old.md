# Python's watch spun once its revision was too old

- **Found by:** a tester of the examples.
- **Symptom:** `watch()` gave no event and no error, and kept a core busy at each end.
- **Cause:** It swallowed every error and began again, and the first message, which it took for success, comes before the server looks at the history.
- **Fix:** `OUT_OF_RANGE` raises `Error`. A resumed stream counts as working only at its second message, so every other failure meets the pauses and the timeout of `Link.ask`.
- **Test:** tests/cases/remote/python-watch-spins-when-too-old.
- **Cost:** None.
