# A C change with no callback crashed

- **Found by:** the developer of the clients.
- **Symptom:** `gracetree_rules_submit` crashed on a NULL callback, which its C++ namesake allows. So did a NULL name of a table or file.
- **Cause:** Neither was checked.
- **Fix:** The callback is optional, and such a name is refused as malformed.
- **Test:** tests/cases/classifier/c-submit-crashes-with-no-callback.
- **Cost:** None.
