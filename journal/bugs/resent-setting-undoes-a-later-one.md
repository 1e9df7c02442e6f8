# A setting whose answer was lost was made twice

- **Found by:** the tester who checked a recorded history.
- **Symptom:** `settings set --server A,B` was logged through A, whose answer was lost. Another operator set the key again, and the first command then undid that through B.
- **Cause:** Each retry read the settings' version anew, so the version guarded nothing. The local client did the same if its value was replaced between two polls.
- **Fix:** The version is read again only when the request is known not to be logged. The agent remembers the last 256 versions that it saw, so a client can tell whether it made the next one. Otherwise the command says that the setting may have been made. A local set of the present value is now logged too, so that an earlier, delayed one cannot follow it.
- **Test:** tests/cases/remote/resent-setting-undoes-a-later-one.
- **Cost:** After a lost answer and another's change, the operator has to look and perhaps repeat the command.
