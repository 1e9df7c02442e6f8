"""Takes backups and follows the log with one, and judges what they state, and what restores of them hold."""
import json
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from history.caller import Caller
from history.model import QUOTAS, digest_of, rule_text, time_text, time_value
from history.record import NEVER
from rig.core import until

FOLLOWED = "followed"


def gracetree(*words):
    return subprocess.run(["gracetree", *map(str, words)], capture_output=True, text=True)


def stated(said):
    """The end that a backup states, with its time also by the record's clock."""
    ms, now, wall = time_value(said["time"]), time.monotonic_ns(), time.time_ns()
    return {"position": said["position"], "ms": ms, "covers": now - (wall - ms * 10**6)}


def contents(said):
    return {each["name"]: [each["revision"], each["rules"]] for each in said["tables"]}


def follower(host):
    caller = Caller(host, interface="backup")
    words = ["gracetree", "backup", "create", FOLLOWED, "--follow", "--json", "--host", host]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        for line in process.stdout:
            caller.note("saved", **stated(json.loads(line)))
    time.sleep(0.2)


def verify(caller, folder, began):
    """The backup must have every change that was accepted before `began`."""
    result = gracetree("backup", "verify", folder, "--json")
    said = result.returncode == 0 and json.loads(result.stdout)
    caller.note("verified", **stated(said) | {"tables": contents(said), "began": began} if said else {"reason": result.stderr})


def archivist(host):
    """Checks the folder that is being written, or takes a backup of its own."""
    caller, folder = Caller(host, interface="backup"), f"backup-{host}"
    if random.random() < 0.4 and Path(FOLLOWED, "index").exists():
        verify(caller, FOLLOWED, 0)
    else:
        if random.random() < 0.7:
            shutil.rmtree(folder, ignore_errors=True)
        began = time.monotonic_ns()
        if gracetree("backup", "create", folder, "--host", host).returncode == 0:
            verify(caller, folder, began)
    time.sleep(random.uniform(0.5, 3))


def lasting(lines):
    """Rules with a deadline go on expiring in a restored cluster."""
    return digest_of(line for line in lines if " until " not in line)


def restore(run, *words):
    os.mkdir(folder := f"restored{next(run.ids)}")
    there = "--cluster", f"{folder}/cluster.toml"
    started = gracetree("up", *there, "--hosts", 1, "--heap", "2GB")
    result = started if started.returncode else gracetree("restore", FOLLOWED, *there, "--json", "--timeout", 60, *words)
    if result.returncode:
        run.event("restored", reason=result.stderr)
    else:
        said, tables = json.loads(result.stdout), json.loads(gracetree("tables", "list", *there, "--json").stdout)["tables"]
        digests = {each["name"]: lasting(gracetree("rules", "list", *there, "--table", each["name"]).stdout.splitlines()) for each in tables}
        run.event("restored", **stated(said), tables=contents(said), digests=digests, is_exact=bool(words),
                  quotas={each["name"]: each["quota_bytes"] for each in tables if each["quota_bytes"]})
    gracetree("down", *there, "--erase")


def begin(run):
    """A restore to this early time can be forged, since forgeries use only the record's beginning."""
    host = run.hosts[0]
    began = time.monotonic_ns()
    subprocess.run([*run.cluster.inside(host), "gracetree", "backup", "create", FOLLOWED, "--host", host], check=True)
    verify(Caller(host, interface="backup"), FOLLOWED, began)
    restore(run)


def end(run):
    """Restores the follower's end as it was left, and some times at which it had said that it was current."""
    restore(run)
    texts = (file.read_text() for file in Path("record").glob("client-*"))
    saves = [json.loads(line) for text in texts for line in text.split("\n")[:-1] if line.startswith('{"k": "saved"')]
    for each in run.dice.sample(saves, min(2, len(saves))):
        restore(run, "--at-time", time_text(each["ms"]))
    words = [*run.cluster.inside(run.hosts[0]), "gracetree", "backup", "create", FOLLOWED, "--follow", "--host", run.hosts[0]]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL) as process:
        began = time.time_ns() // 10**6
        if not until(lambda: time_value(json.loads(gracetree("backup", "verify", FOLLOWED, "--json").stdout)["time"]) > began, 45):
            run.event("stuck", what="the following backup")
        process.terminate()


def step_at(h, each):
    return h.steps[h.index_at(each["position"])]


def backups(h):
    for each in h.seen["verified"] + h.seen["restored"]:
        if not h.expect("reason" not in each, "a backup is whole", each):
            continue
        tables = {name: [table.revision, len(table.rules())] for name, table in step_at(h, each).tables.items()}
        own = {name: line for name, line in each["tables"].items() if name not in h.own_tables}
        h.expect(own == tables, "a backup is of one position", each, tables)
    for each in h.seen["verified"] + h.seen["restored"] + h.seen["saved"]:
        if "reason" not in each:
            least = h.accepted.before(max(each["covers"], each.get("began", 0)))
            h.expect(least <= h.index_at(each["position"]), "a backup has all that was accepted before its end", each, h.steps[least])


def restores(h):
    for each in (each for each in h.seen["restored"] if "reason" not in each):
        step, at = step_at(h, each), h.index_at(each["position"])
        digests = {name: lasting(rule_text(*rule) for rule in table.rules()) for name, table in step.tables.items()}
        right = digests == {name: digest for name, digest in each["digests"].items() if name not in h.own_tables}
        right = right and each["quotas"] == {name: size for name, size in QUOTAS.items() if name in digests}
        h.expect(right, "a restore gives the backup's tables", each, digests)
        if each["is_exact"]:
            following = h.steps[at + 1].entry["ms"] if at + 1 < len(h.steps) else NEVER
            h.expect(not at or step.entry["ms"] <= each["ms"] <= following, "a restore to a time stops there", each, step, following)


def forgeries(f):
    return {
        "a backup is whole": [lambda: f.everywhere("verified", lambda entry: {"reason": "it is damaged"})],
        "a backup is of one position": [lambda: f.everywhere("verified", lambda entry: {"position": f.h.steps[-1].position})],
        "a backup has all that was accepted before its end": [lambda: f.everywhere("verified", lambda entry: {"covers": NEVER})],
        "a restore gives the backup's tables": [lambda: f.everywhere("restored", lambda entry: {"digests": entry["digests"] | {"main": 1}})],
        "a restore to a time stops there": [lambda: f.everywhere("restored", lambda entry: {"is_exact": True, "ms": 0})],
    }


ON_FIRST_HOST = "follower", "archivist"
ROLES = {"follower": follower, "archivist": archivist}
JUDGES = backups, restores
REQUIRED = "a backup is of one position", "a restore gives the backup's tables", "a restore to a time stops there"
