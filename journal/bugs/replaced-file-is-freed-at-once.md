# Loading a file again held up every change for 80 ms

**Found by** [sampling the agents' threads](../bulk-work-yields.md#the-longest-wait) during a reload.

**Cause.** The new copy replaced a stored file of the same name. The file system discarded the old blocks at once, and the log's flush waited behind that. The draft of a failed load was freed in the same way.

**Fix.** Both are freed in steps, as removed files are.

**Test.** `Store.FreesAReplacedCopyAndAFailedDraftInSteps`.

**It came back with the history,** which gives each loaded file a second name. The old copy then outlived its name in the store, and was freed at once when the history linked the new copy in its place.
Every name that the store gives now frees its earlier file in steps. `Store.FreesAReplacedCopyInStepsWhenItLosesItsSecondName` tests that, and [the journal](../slowdowns-since-0-7.md#a-reload) has the trace.
