# Two paused lists made every other list fail

- **Found by:** a tester of the fixes.
- **Symptom:** With two `rules list --server | less` of a large table, other lists and dry runs got "the server is full". No release had this.
- **Cause:** A list kept an upper estimate of its memory, for as long as its client liked.
- **Fix:** Once the copy is made, the list holds only what it takes. While others lack memory, the call that has waited longest for its client is ended, if that is over 5 s.
- **Test:** tests/cases/remote/paused-lists-shut-out-other-lists.
- **Cost:** A paused list may break off on a server that is short of memory.
