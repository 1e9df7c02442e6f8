# Python's apply called good changes unknown

- **Found by:** a tester of the clients.
- **Symptom:** 200 changes of 4,000 edits were all "unknown" on a healthy cluster. Lines with their ends, blank lines and comments were refused, and the edits after "begin # x" were made one by one.
- **Cause:** Messages were cut by count and passed 64 MiB. Edits were not read as a file's lines are.
- **Fix:** Messages are cut by bytes, and an oversize change is refused unsent. The server reads an edit as a line, and leaves out blank lines and comments. Python refuses any `begin` or `commit`.
- **Test:** tests/cases/remote/python-apply-of-large-changes-is-unknown.
- **Cost:** None.
