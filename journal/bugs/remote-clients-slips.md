# A newcomer's slips with the remote clients

**Found by** following `docs/reference/remote.md` on Debian 12.

| Slip | What happened | Now |
|---|---|---|
| A space after a comma in a list of servers | The later server could never be reached, which showed only when the first failed | The commands refuse it, and Python drops the space |
| `Client.load(open(path))` | Each line ended twice, so an error named the wrong line | Lines may have their ends |
| `Client.apply(["begin", …, "commit"])` | The two keywords were refused, and the edits between them took effect one by one | It raises `ValueError`, and sends nothing |
| The page's `pip install` | Debian's Python refuses it outside a virtual environment | The page uses Debian's packages |

**Test.** `test_a_newcomers_slips_are_named_and_change_nothing` in `tests/remote/remote_test.py`.
