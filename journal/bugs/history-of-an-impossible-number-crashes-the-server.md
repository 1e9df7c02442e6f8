# A question about the history of rule 4294967295 crashed the server

**Found by** Trying the feature as a user would, before any release had it.

**Symptom** Only the command checked the number. Through the remote API, 4294967295 made the search run past the last leaf of the table, and 0 matched its empty places.

**Fix** `RuleHistory::changes`, which every interface calls, checks the number.

**Test** The case `history-of-an-impossible-number-crashes-the-server` failed before the fix.
