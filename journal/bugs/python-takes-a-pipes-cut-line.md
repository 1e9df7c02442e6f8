# Python took the cut last line of a pipe

- **Found by:** a tester, as a lead.
- **Symptom:** `load(sys.stdin)` and `apply(sys.stdin)` made a rule or an edit of a line whose writer had died in it, such as `delete 1` for `delete 12`.
- **Cause:** The commands refuse such a line, but Python ended each line itself before the server saw it.
- **Fix:** Both calls raise `Error`, with nothing sent, for a file that cannot seek and ends inside a line. The first fix knew only `io.IOBase`, and a tester got past it with `os.popen`, `fileinput` and `codecs.open`. Now anything with `readline` is asked.
- **Test:** tests/cases/remote/python-takes-a-pipes-cut-line.
- **Cost:** None.
