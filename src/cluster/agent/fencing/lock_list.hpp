// Shows that a lock is absent from /proc/locks, which is no snapshot.
//
// The kernel fills each read from one moment, and starts the next at a count of entries. So an entry is
// skipped if enough of those before it go between two reads. Here two descriptors read in turn, half a read
// apart. A reading counts only if each read shares a run of entries with the one before, which leaves no gap
// between the two.
// Next to a lock with many waiters that cannot be had, and many more readings are needed.
#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <string>

namespace gracetree::cluster {

/// Gives up to so many of the next bytes of the list. Throws Error if that fails.
using LockListReader = std::function<std::string(std::size_t bytes)>;

/// Its reads fail once `stop` is requested.
LockListReader open_lock_list(std::stop_token stop);

/// Whether no entry has the word `sought`. False also if the list changes too fast to tell, or lacks `own`,
/// this process's word of the same kind. Throws Error if a read fails.
/// Beside a program that takes locks without pause most readings break, so it keeps trying for `patience`.
bool is_unlocked(const std::string& sought, const std::string& own,
                 const std::function<LockListReader()>& open,
                 std::chrono::milliseconds patience = std::chrono::seconds(2));

}  // namespace gracetree::cluster
