# `comment "see "#7" too"` cut off the rest of its rule

**Found by** a tester of the fix for [bare comments](hash-in-an-unquoted-comment-cuts-the-rule.md).

**Symptom.** The terms after the `#` were dropped, and the command exited with 0.

**Cause.** The inner quote ended the comment, so the `#` began a remark.

**Fix.** A remark that follows a closing quote, and holds another, is refused unless its `#` has a space on each side.

**Test.** `tests/cases/classifier/hash-in-an-unquoted-comment-cuts-the-rule`, whose nested forms failed before.

**Cost.** Such a remark needs those spaces.
