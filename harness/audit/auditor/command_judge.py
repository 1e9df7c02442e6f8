"""Judges what operators' commands said. A log entry's `time` is when its command returned."""
from bisect import bisect_left
from itertools import accumulate

from .spans import LastToEnd
from .verdict import Judge, group


class CommandJudge(Judge):
    def __init__(self, record):
        super().__init__(record)
        self.edits = record.log["edit"]
        self.in_force = sorted((edit["time"], edit["position"]) for edit in self.edits if edit["in_force"])

    def check_rules(self):
        """A host shows each rule as it was after some edit: none not yet sent, and none older than what is in
        force or was made through that host. Nothing is promised of a host between a false fence and its agent's exit."""
        newest = [0, *accumulate((position for _, position in self.in_force), max)]
        histories = group(self.edits, lambda edit: edit["rule"])
        for look in self.record.log["look"]:
            if any(fence["host"] == look["host"] and fence["begin"] < look["time"] and look["begin"] < fence["time"]
                   for fence in self.record.log["false-fence"]):
                continue
            actions = dict(look["actions"])
            in_force = newest[bisect_left(self.in_force, (look["begin"],))]
            for rule, edits in histories.items():
                oldest = max((edit["step"] for edit in edits
                              if edit["position"] and (look["final"] or edit["position"] <= in_force
                                                      or edit["host"] == look["host"] and edit["time"] < look["begin"])), default=0)
                allowed = {None if edit["gone"] else edit["step"] for edit in edits
                           if edit["step"] >= oldest and edit["begin"] < look["time"]} | ({None} if oldest == 0 else set())
                self.expect(actions.get(rule) in allowed,
                            lambda: f"{look['host']} showed rule {rule} with action {actions.get(rule)} "
                                    f"at {self.at(look['time'])}, not one of {allowed}")
        finals = [sorted(look["actions"]) for look in self.record.log["look"] if look["final"]]
        self.expect(finals and all(final == finals[0] for final in finals), lambda: "the hosts ended with different rules")

    def check_in_force(self):
        """`--wait` does not return inside a section that was open when the command started, unless its host has been falsely fenced."""
        fenced = {fence["reader"]: fence["begin"] for fence in self.record.log["false-fence"]}
        sections = LastToEnd((section._replace(end=min(section.end, fenced.get(section.process, section.end)))
                              for section in self.events["section"]), lambda section: section.begin)
        for edit in self.edits:
            if edit["in_force"]:
                section = sections.below(edit["begin"])
                self.expect(not section or section.end <= edit["time"],
                            lambda: f"rule {edit['rule']} was in force at {self.at(edit['time'])}, inside {self.span(section)}")

    def check_holders(self):
        """After 2 s, `status` names the host that holds the grace period and no other, down to the processor."""
        for entry in self.record.log["holders"]:
            host, processor = entry["wanted"]
            named = [holder for holder in entry["holders"]
                     if holder["host"] == host and (processor in holder["processors"] if processor else holder["silent"])]
            self.expect(named and len(entry["holders"]) == 1, lambda: f"status named {entry['holders']}, not {entry['wanted']}")
