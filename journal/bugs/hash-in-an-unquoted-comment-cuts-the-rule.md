# `comment 'ticket #4711'` cut off the rest of its rule

**Found by** a tester of clients and connectors.

**Symptom.** With single or curly quotes, or none, the terms after the `#` were dropped, and the command exited with 0. The rule then matched more, and never expired.

**Cause.** A rule's comment could be one bare word, and only double quotes keep a `#` from starting a remark.

**Fix.** A `#` anywhere after such a bare word is refused, in files, streams and remote calls, which share the reader.

**Test.** `tests/cases/classifier/hash-in-an-unquoted-comment-cuts-the-rule`, which failed before.

**Cost.** `comment word # remark` needs quotes, as the manual always had it.
