# An outranked disk kept its log, but deleted the files that the log named

**Found by** a tester of the operator's tools.

**Symptom.** Whole disks were outranked by another log. Each kept its folder of etcd aside, but emptied `files/` within 3 s. With the folders renamed
back, no rule could be listed.

**Cause.** Files were collected by the ledger of the log in use alone.

**Fix.** Before it collects anything, a coordinator gives each folder that is set aside hard links to its files and checkpoints. If that folder comes
into use again, the next agent links them back.

**Test.** `tests/cases/store/loaded-files-deleted-while-the-log-is-lost`.

**Cost.** Those files keep their room until the operator deletes `etcd/damaged-*` and `set-aside-files/`.
