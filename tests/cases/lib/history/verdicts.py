"""Judges what writers were told, and the order in which their requests took effect."""
import bisect

from auditor.model import Change, Rejection
from history.check import edits_of
from history.model import QUOTAS, least_size, most_size
from history.record import APPLIED, NEVER, REFUSED, SECOND, UNKNOWN

OK, TOO_LARGE, NOT_MEMBER, REJECTED, NEEDS_UPGRADE = 0, 5, 6, 8, 11  # of cluster::Outcome
OF_EDITS = Rejection.EXISTS, Rejection.ABSENT, Rejection.AMBIGUOUS
# These depend on what the record does not show, and the change may be sent again.
PASSING_CAUSES = Rejection.NONE, Rejection.OUTGROWN, Rejection.SESSION_ENDED


def is_too_old(h, r, table):
    """No run edits so many rules that a table forgets any. So only revisions from before an upgrade's end may be."""
    return any(r.since < h.revision_at(table.id, h.most(each["t"])) for each in h.seen["finished"])


def is_cause(h, r, table):
    """Whether the request, judged on that table, has the rejection that it was given."""
    if r.rejection == Rejection.NO_TABLE or not table:
        return r.rejection == Rejection.NO_TABLE and not table
    if r.rejection == Rejection.TABLE_EXISTS:
        return r.op == "create"
    if r.revision not in (None, table.revision):
        return False
    if r.condition not in (None, table.revision):
        return r.rejection == Rejection.OTHER_REVISION
    if r.since is not None and r.lines:
        if r.since > table.revision:
            return r.rejection == Rejection.OTHER_REVISION
        if r.rejection == Rejection.TOO_OLD:
            return is_too_old(h, r, table)
        if (place := table.first_changed(r.lines, r.since)) is not None:
            return (r.rejection, r.edit) == (Rejection.CHANGED, place)
    verdict = r.op == "change" and table.judge(edits := edits_of(r.content()))
    if r.rejection == Rejection.OVER_QUOTA:
        after = table.loaded(edits_of(r.content()), 0) if r.op == "load" else isinstance(verdict, Change) and table.edited(edits, verdict)
        return after and most_size(after.rules()) > QUOTAS.get(r.table, NEVER)
    return not isinstance(verdict, Change) and verdict == (r.rejection, r.edit)


def rejections(h):
    for r in h.requests:
        if r.rejection == Rejection.OVERTAKEN or r.op == "rollback" and "another load came" in r.reason:
            steps = h.steps[h.accepted.before(r.sent) + 1: h.most(r.done) + 1]
            h.expect(any(step.kind == "load" and step.request.table == r.table for step in steps), "a rollback was overtaken", r)
        elif r.op == "rollback" and "no load" in r.reason:
            h.expect(any(not table or not table.before_load for table in h.tables_met(r)), "no load to roll back", r)
        elif r.op == "rollback" and r.rejection == Rejection.MALFORMED:
            earlier = [table.before_load for table in h.tables_met(r) if table and table.before_load]
            may_be_empty = any(all(rule.until for _, rule in table.rules()) for table in earlier)
            h.expect(may_be_empty and not r.allow_empty, "only a rollback to nothing is refused as such", r)
        elif r.outcome == NEEDS_UPGRADE or "upgrade finish" in r.reason:
            is_new = r.since is not None or r.op == "create"
            h.expect(is_new and h.seen["finished"], "only a new feature waits for an upgrade", r)
        elif "is revoked" in r.reason:
            h.expect(r.client.credentials != "admin", "only a revoked client is called so", r)
        elif r.rejection not in PASSING_CAUSES:
            h.expect(any(is_cause(h, r, table) for table in h.tables_met(r)), "a rejection's cause", r)


def receipts(h):
    for r in h.requests:
        step = r.landed and h.steps[r.landed]
        if r.effect == REFUSED:
            h.expect(not step, "refused never takes effect", r)
        elif r.effect == APPLIED and r.is_write():
            right = step and r.position in (0, step.position) and (not step.after or r.revision in (None, step.after.revision))
            if h.expect(right, "accepted is in the log", r, step) and r.op == "rollback":
                h.expect(r.discarded in (None, step.before.revision - step.before.last_switch), "a rollback's count", r, step)
        elif r.effect == APPLIED and r.op in ("change", "revision"):
            right = r.condition in (None, r.revision) and any(table and table.revision == r.revision for table in h.tables_met(r))
            h.expect(right, "an empty change's revision", r)
        if step and r.since is not None:
            is_unchanged = r.since <= step.before.revision and step.before.first_changed(r.lines, r.since) is None
            h.expect(is_unchanged, "if-unchanged-since", r, step)
        if step and step.after and r.table in QUOTAS:
            h.expect(least_size(step.after.rules()) <= h.settings.get("quota", QUOTAS[r.table]), "a table keeps to its quota", r, step)
        if step and r.op == "rollback":
            h.expect(r.allow_empty or step.after.rules(), "no rollback empties a table unasked", r, step)
        if step and r.op not in ("create", "delete"):
            h.expect(r.condition in (None, step.before.revision), "if-revision", r, step)
            h.expect(r.client.table_id == step.before.id, "a client keeps to its table", r, step)
        if r.code is not None:
            is_mistake = r.rejection in (*OF_EDITS, Rejection.MALFORMED, Rejection.OVER_QUOTA, Rejection.NO_TABLE, Rejection.TABLE_EXISTS)
            h.expect(r.code == (0 if r.effect == APPLIED else 2 if is_mistake else 1), "a command's exit code", r)
    for each in h.seen["stream"]:
        right = len(each["verdicts"]) in (0, each["sent"]) and (each["code"] == 0) == (each["verdicts"] == ["ok"] * each["sent"])
        h.expect(right, "a stream's verdicts", each)


def order(h):
    landed, answered = {}, {}
    for r in h.requests:
        name = r.client.name
        if r.landed:
            h.expect(r.landed > h.accepted.before(r.sent), "real-time order", r)
            h.expect(name not in landed or landed[name].landed < r.landed, "a client's order", landed.get(name), r)
            landed[name] = r
        if r.op == "change" and r.position and r.effect != UNKNOWN:
            last, answered[name] = answered.get(name), r
            h.expect(not last or last.position < r.position and last.done <= r.done, "receipts in order", last, r)
            h.expect(h.index_of(r) >= h.accepted.before(r.sent), "real-time order", r)


def ends_of_callers(h):
    killed = {each["client"].name if each["client"] else f"client-{each['process']}": each["t"] for each in h.seen["killed"]}
    revoked = {each["credentials"]: each["t"] for each in h.seen["revoked"]}
    for r in h.requests:
        death = killed.get(r.client.name) or killed.get(r.client.name.partition(".")[0])
        if death and r.op in ("load", "rollback") and r.effect == UNKNOWN:
            first_later = bisect.bisect_right(h.sent, death)
            h.expect(not r.landed or r.landed < first_later, "a killed caller's switch precedes later changes", r, death)
        if r.sent > revoked.get(r.client.credentials, NEVER):
            h.expect(r.effect != APPLIED and not r.landed and not r.position, "a revoked client is refused", r)


def library_clients(h):
    alive = {each["client"].name: each["t"] for each in h.seen["progress"]} | {each["client"].name: NEVER for each in h.seen["closed"]}
    for r in h.requests:
        if r.op in ("change", "sync") and r.client.name in alive:
            h.expect(r.done != NEVER or alive[r.client.name] - r.sent < 16 * SECOND, "a receipt comes", r)
        if r.op == "change" and r.client.patience and r.effect != UNKNOWN:
            waited = r.outcome in (OK, TOO_LARGE, NOT_MEMBER, REJECTED, NEEDS_UPGRADE) or r.done - r.sent > r.client.patience / 2
            h.expect(waited, "a patient writer waits for room", r)
    for each in h.seen["progress"]:
        limit = each["in_force" if h.settings["reclaim"] == "cluster" else "accepted"]
        h.expect(each["freed"] <= limit and each["in_force"] <= each["accepted"], "freed, in force, accepted", each)


def survival(h):
    h.expect(not h.seen["crash"], "nothing crashes", *h.seen["crash"][:3])
    h.expect(not h.seen["stuck"], "the cluster recovers", *h.seen["stuck"])


JUDGES = rejections, receipts, order, ends_of_callers, library_clients, survival
