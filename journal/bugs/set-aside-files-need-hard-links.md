# A coordinator collected no file if it could not link one into `set-aside-files/`

**Found by** a reader of the code.

**Symptom.** With `set-aside-files/` on another disk, or a folder inside `files/`, each collection failed once a folder of etcd had been set aside.

**Cause.** Files are collected only after they have been kept for that folder, and only a hard link was tried.

**Fix.** A file that cannot be linked is copied. Whatever is not a file is passed over.

**Test.** `Store.FilesOfALogThatIsSetAsideAreKeptWhereNoLinkCanBeMade`.

**Cost.** The room of those copies.
