# A cluster's C++ clients were cancellation points

- **Found by:** a tester, as a lead.
- **Symptom:** `pthread_cancel` ended a thread inside `RuleClient`, `Client`, `Config::load` or `read_rule_file`.
- **Cause:** Only the C interface held cancellation off.
- **Fix:** The calls that wait, join or open files hold it off.
- **Test:** tests/cases/classifier/cancel-in-a-rule-client-aborts.
- **Cost:** None.
