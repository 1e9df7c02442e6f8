# Loading a file again held up every change for 80 ms

**Found by** [sampling the agents' threads](../bulk-work-yields.md#the-longest-wait) during a reload.

**Cause.** The new copy replaced a stored file of the same name. The file system discarded the old blocks at once, and the log's flush waited behind that. The draft of a failed load was freed in the same way.

**Fix.** Both are freed in steps, as removed files are.

**Test.** `Store.FreesAReplacedCopyAndAFailedDraftInSteps`.
