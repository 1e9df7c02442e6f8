"""A client of gracetree's remote API. See docs/reference/remote.md.

    with gracetree.Client("host0:7500,host1:7500", "credentials", table="ddos") as rules:
        receipt = rules.change("insert 7 dst 2001:db8::7 proto udp sport 53 action 0 expires-in 10m")
        if receipt:
            rules.wait(receipt.position)
"""
from .client import Client
from .values import AddressSet, BackupEnd, Coordinator, PastSetChange, SetListing
from .values import (ClusterEvent, Count, Counters, Difference, Error, Event, Host, Listing, Member, PastChange, Receipt, Rollout,
                     RolloutSide, Table, Unavailable, Upgrade, Waited)

__all__ = ["AddressSet", "BackupEnd", "Coordinator", "PastSetChange", "SetListing",
           "Client", "ClusterEvent", "Count", "Counters", "Difference", "Error", "Event", "Host", "Listing", "Member",
           "PastChange", "Receipt", "Rollout", "RolloutSide", "Table", "Unavailable", "Upgrade", "Waited"]
