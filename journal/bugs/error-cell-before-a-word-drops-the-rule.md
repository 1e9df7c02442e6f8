# A spreadsheet's failed cell was taken for a comment

**Found by** a tester of input and examples.

**Symptom.** `#REF!` before a term dropped its rule, or the rest of it, and the load exited with 0. Edits, traces and `host add --from` did the same.

**Cause.** A cell counted as an error only if a number followed it. The list of hosts had no check at all.

**Fix.** One check, `is_spreadsheet_error`, serves rules, edits, traces and hosts. A known name is always refused. So is any other cell of that shape,
and `###`, unless a space and a remark follow. A list of hosts now also ends its lines at a lone CR.

**Test.** `tests/cases/classifier/error-cell-before-a-word-drops-the-rule`, which fails on 0.6.0.

**Cost.** A remark such as `#NOTE! any rule` is refused, with the advice to put a space after the `#`.
