#!/usr/bin/env python3
"""The audit's judge, on small records in which rules expire around a rollback. Times are in milliseconds."""
import json
import sys
import tempfile
import unittest
from datetime import UTC, datetime
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "harness/audit"))
from auditor.operator_runs import judge  # noqa: E402
from auditor.traffic import STAMP, STAMP_MS  # noqa: E402

# The first load is logged at 1000. The rollback's command runs from 2000, and its switch comes at 2200.
DEADLINES = {11: 1990, 13: 2050, 15: 2100, 17: 2300}


def stamp(time):
    return datetime.fromtimestamp(time / 1000, UTC).isoformat()


class Story:
    def __init__(self, stamp_is_listed=True):
        self.calls, self.entries = [], []
        self.write("load", 980, 1020, policy=[f"{STAMP} dport 5 action 1 expires-in {STAMP_MS}ms",
                                              *(f"{n} dport {n} action 7 expires-in {end - 1000}ms" for n, end in DEADLINES.items())])
        if stamp_is_listed:
            self.list(1100, *DEADLINES)
        self.write("load", 1200, 1220, policy=[f"{STAMP} dport 5 action 2 expires-in {STAMP_MS}ms"])
        self.write("rollback", 2000, 2200)

    def call(self, words, begin, end, output, **about):
        self.calls.append({"what": "call", "words": ["rules", *words], "table": "main", "host": "host0", "status": 0, "errors": "",
                           "begin": begin * 10**6, "time": end * 10**6, "wall": [begin, end], "output": output, **about})

    def write(self, verb, begin, switch, **about):
        revision = len(self.entries) + 1
        self.call([verb], begin, switch, [f"at position {revision}, revision {revision}"], author=f"a{revision}", **about)
        self.entries.append({"revision": revision, "time": stamp(switch), "author": f"a{revision}@host0", "kind": verb, "edits": []})

    def list(self, time, *numbers):
        deadlines = {STAMP: 1000 + STAMP_MS} | {number: DEADLINES[number] for number in numbers}
        self.call(["list"], time, time + 1, [f"{n} dport {n} action {1 if n == STAMP else 7} version 1 until {stamp(end)}"
                                             for n, end in deadlines.items()])

    def expire(self, time, *numbers):
        self.entries.append({"revision": len(self.entries) + 1, "time": stamp(time), "author": "expiry@root", "kind": "expiry",
                             "edits": [f"delete {number}" for number in numbers]})

    def reload(self, time):
        """Rule 15 takes its action from the table that this load replaces."""
        self.write("load", time, time + 20, policy=[f"{STAMP} dport 5 action 3 expires-in {STAMP_MS}ms", "15 dport 15"])

    def breached(self):
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            log = [{"what": "begin", "time": 0}, {"what": "start", "time": 0, "id": 1, "role": "watcher", "table": "main", "after": 0}]
            (folder / "log.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in log + self.calls))
            (folder / "1.log").write_text("".join(json.dumps(entry) + "\n" for entry in self.entries))
            (folder / "packets").touch()
            return [verdict.check for verdict in judge(folder).verdicts() if verdict.breaches and verdict.check != "contested"]


class Rollback(unittest.TestCase):
    def breached_by(self, *lists):
        story = Story()
        for place, numbers in enumerate(lists):
            story.list(2210 + 10 * place, *numbers)
        story.reload(2250)
        return story.breached()

    def test_it_may_be_logged_at_any_moment_of_its_command(self):
        for restored in ([17], [15, 17], [13, 15, 17]):
            self.assertEqual(self.breached_by(restored), [], restored)

    def test_it_restores_no_rule_that_expired_before_its_command(self):
        self.assertEqual(self.breached_by([11, 13, 15, 17]), ["whole"])

    def test_it_restores_every_rule_that_outlasts_its_switch(self):
        self.assertEqual(self.breached_by([]), ["whole"])

    def test_it_has_one_moment_for_all_rules_and_all_hosts(self):
        self.assertEqual(self.breached_by([13, 17]), ["whole"])
        self.assertEqual(self.breached_by([17], [15, 17]), ["whole"])

    def test_an_expiry_settles_it(self):
        for listed, breached in (([15, 17], []), ([17], ["serial"])):
            story = Story()
            story.list(2210, *listed)
            story.expire(2240, 15)
            self.assertEqual(story.breached(), breached)

    def test_a_rule_that_expired_during_its_build_is_not_forgotten(self):
        for last_expiry, breached in ((3300, []), (3400, ["expiry"])):
            story = Story()
            story.list(2210, 13, 15, 17)
            story.expire(2350, 13)
            story.expire(last_expiry, 17)
            self.assertEqual(story.breached(), breached)

    def test_an_action_that_a_later_load_keeps_settles_it(self):
        for action, breached in ((0, []), (7, []), (8, ["whole"])):
            story = Story()
            story.reload(2250)
            story.call(["list"], 2400, 2401, [f"{STAMP} dport 5 action 3 version 2 until {stamp(2260 + STAMP_MS)}",
                                              f"15 dport 15 action {action} version 1"])
            self.assertEqual(story.breached(), breached, action)

    def test_deadlines_are_as_unsure_as_the_time_of_their_load(self):
        for stamp_is_listed, breached in ((False, []), (True, ["serial"])):
            story = Story(stamp_is_listed)
            story.expire(2240, 11, 13, 15)
            self.assertEqual(story.breached(), breached)


unittest.main()
