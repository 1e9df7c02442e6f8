"""A feature adds to a run from a module of its own, which its case names: `suite.main(..., added=["history.past"])`.

A module may define any of these:
  ON_EACH_HOST, ON_FIRST_HOST, REMOTE  names of the roles that run there, each as a process that is restarted if a fault kills it
  ROLES         {role: function(host)}, called again and again. A history.caller.Caller notes its requests, under ops of its own
  FAULTS        {kind: function(faults.Faults)}, each of which makes a fault and repairs it. Name them in `short_faults`
  OWN_TABLES    tables that the common model leaves alone. History keeps their requests in `own_requests`, and the witness's
                records that change none of the other tables in `own_records`
  WRITES        {op: function(history, step)} for requests that change a common table in a way of their own, one for each caller.
                The function gives the table afterwards, or None if the step is wrong
  HEAP          the members' heap, in place of 2GB
  begin(run)    called once the cluster is up, before the load
  end(run)      called once the clients have ended, while the cluster still runs
  JUDGES        functions of a check.History, which call its expect()
  REQUIRED      the checks that every run must meet at least once
  forgeries(f)  given a forgeries.Forger: {check: [functions that give a record which that check must catch]}, for every check
"""
import importlib
import os
from collections.abc import Iterable
from typing import Any

VARIABLE = "HISTORY_MODULES"  # The clients inherit it.


def use(names: Iterable[str]) -> None:
    os.environ[VARIABLE] = " ".join(names)


def names() -> list[str]:
    return os.environ.get(VARIABLE, "").split()


def each(attribute: str) -> list[Any]:
    """That attribute of every module in use that has it."""
    return [getattr(module, attribute) for module in map(importlib.import_module, names()) if hasattr(module, attribute)]


def joined(attribute: str) -> tuple[Any, ...]:
    return tuple(item for items in each(attribute) for item in items)


def merged(attribute: str) -> dict[str, Any]:
    return {key: value for items in each(attribute) for key, value in items.items()}
