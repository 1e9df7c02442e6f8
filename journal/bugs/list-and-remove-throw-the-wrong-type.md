# `list` and `remove` threw the wrong type

**Found by** a tester of segments.

**Symptom.** A handler for `gracetree::Error` missed a `filesystem_error`.

**Cause.** They used the throwing forms of `std::filesystem`.

**Fix.** They, and `remove_if_abandoned`, throw `Error`.

**Test.** `tests/cases/host/list-and-remove-throw-the-wrong-type`.

**Cost.** None expected.
