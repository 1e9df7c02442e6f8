# `watch` printed edits that `rules apply` refused

**Found by** a tester of the classifier and its clients.

**Symptom.** A copy that followed a watch differed after a C client's deletion with an action, or its replacement with only a version or a size.

**Cause.** The clients accept more edits than the grammar did, and every field was printed.

**Fix.** A deletion is printed with its number and match alone. The grammar takes `replace N version V`, and `replace N version next` for a replacement that names nothing.

**Test.** tests/cases/classifier/watch-prints-edits-that-apply-refuses.

**Cost.** None.
