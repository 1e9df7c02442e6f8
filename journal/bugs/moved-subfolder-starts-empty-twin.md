# `up` started an empty twin if a signpost led to a folder without the data

**Found by** a tester of [the fix for moved folders](moved-folders-start-empty-twin.md). 0.4.0 has it too.

**Symptom.** The data was beside a link to the cluster file. The file's folder was moved out of the link's, or the link's folder was put aside and made anew.
`up` then served an empty table. The data was still on disk.

**Cause.** `up` refused only beside a signpost that led nowhere, and `..` always leads somewhere. It could not refuse more, since signposts were left before there was data.

**Fix.** A signpost is left only to data or certificates that exist, so any signpost shows that this is no first start. An agent leaves it once it has made
its folder, before it serves.

**Test.** `tests/cases/operator/moved-subfolder-starts-empty-twin`.

**Cost.** Whoever deletes a linked cluster's data by hand, to start afresh, may have to remove the signpost too. `up` names it.
