# Python's apply took a spreadsheet's failed cell for a comment

- **Found by:** a tester of the fixes.
- **Symptom:** `apply([["delete 1", "#N/A"]])` made half the change. Receipts and the place of a failed edit shifted after a blank line. No release had this.
- **Cause:** The first fix of python-apply-of-large-changes-is-unknown gave Python its own idea of a comment.
- **Fix:** Python drops nothing. The server reads each line as the command does (`Change.skip_blanks`), and every item has its receipt.
- **Test:** tests/cases/remote/python-apply-skips-failed-cells.
- **Cost:** None.
