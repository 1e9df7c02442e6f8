# A load was refused with the figures of a table that had just been deleted

- **Found by:** the recorded history, once, in `history/operators-word`.
- **Symptom:** A load that was over its table's quota was refused for that, but at revision 0, which the table did not have during the call.
- **Cause:** The client catches up, and then judges the load on its host's table. A table that is deleted between the two reads as empty. This comes from reading the code, and was not reproduced.
- **Fix:** If the table is gone after such a refusal, the client catches up again, and gives that answer.
- **Test:** Only the recorded history checks it.
