// Tells whether the logs of two disks are of one history, and which disk a cold restart begins from.
//
// Generations rise only as long as some disk remembers the last. Once all disks have been put back, a
// backup from the history that was given up can bear any generation. So each generation also has a random
// name, and each folder lists the generations that its log has been through. Two folders have forked if
// neither lists the other's last. The ends of their logs then say nothing about which is in use.
//
// If only a minority of the disks is old, a majority on one side of a fork includes a whole one, so that side
// is in use. Any other fork is left to the operator. The wall clock never makes a disk win: if it shows that
// the majority may be the old ones, that fork is left to the operator too.
#pragma once

#include <string_view>

#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster::etcd {

/// The ancestry of a folder whose log ends at `end`. A generation is listed before the log enters it, and
/// releases before 0.7.0 listed none. Two members that a restart has left out can also pick up its terms by
/// themselves. Such a generation has no name, and never outvotes one that has.
Ancestry ancestry_at(Ancestry listed, LogEnd end);
/// Adds a generation, and forgets the oldest if there are many. A disk from before those then counts as
/// forked.
Ancestry extended(Ancestry ancestry, const Ancestor& next);

bool have_forked(const Ancestry& one, const Ancestry& other);
/// Whether a quorum with `ancestry` has every write that the disk's folder can have acknowledged.
bool supersedes(const Ancestry& ancestry, const DiskSummary& disk);
/// Whether `ancestry` was begun on empty disks that knew nothing of the disk's log, as when the coordinators
/// start without their data disks.
bool ignores(const Ancestry& ancestry, const DiskSummary& disk);

/// Of every coordinator's disk, or a majority that are whole, the place of one that has every acknowledged
/// write. Empty if the disks have forked, and do not show which side is in use.
std::optional<std::size_t> choose_disk(const std::vector<PeerState>& disks);
/// For a restart from `disks[chosen]` that leaves some coordinators out: the generations after that disk's
/// that any of `disks` has agreed to. The restart must list them. An absent disk may have begun one, and must
/// not pass for a fork, since an old disk could then side with it.
Ancestry passed_over(const std::vector<PeerState>& disks, std::size_t chosen);
/// What the disk must go on remembering for that, once it has agreed to `proposal`.
Ancestry displaced_by(const Ancestry& proposal, const DiskSummary& disk);
bool lists(const Ancestry& ancestry, const Ancestor& sought);

/// With a checksum.
std::string encode_ancestry(const Ancestry& ancestry);
/// Throws Malformed.
Ancestry take_ancestry(std::string_view& in);

}  // namespace gracetree::cluster::etcd
