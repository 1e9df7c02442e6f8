// A simulated host's cache: the replica as it was where the log's size last passed a multiple of a stretch.
#include "harness/sim/machine.hpp"

namespace gracetree::sim {

void Machine::extend_cache() {
  const std::uint64_t stretch = world_.setup.cache_stretch;
  if (stretch == 0 || is_coordinator() || disk_full) return;
  if (replica_.point.offset / stretch == disk_.cache.point.offset / stretch) return;
  const Ledger* ledger = host_->ledger();
  const bool is_seen = ledger != nullptr && ledger->point().position >= replica_.point.position;
  old_disk_.cache = std::exchange(disk_.cache, replica_);
  old_disk_.cache_history = std::exchange(disk_.cache_history, is_seen ? ledger->history() : History{});
  old_disk_.cache_given_up = std::exchange(disk_.cache_given_up, false);
}

void Machine::open_cache(HostStart& start) {
  cache_verdict_.reset();
  Replica& cache = disk_.cache;
  if (replica_.point.batches > 0 || cache.point.batches == 0) return;
  if (world_.events.chance(world_.setup.bad_caches)) {
    const std::uint64_t fault = world_.events.below(3);
    cache.half_restored = fault == 0;
    ++cache.digest;
    if (fault > 0) {
      fork_cache();
      disk_.cache_given_up = true;
    }
    if (fault == 2) cache.point.batches += 1'000'000;
  }
  start.cached = cache.point;
  start.stands_by_cache = !disk_.cache_given_up;
  start.history = disk_.cache_history;
}

void Machine::replay_cache() {
  expect(!reading_, "a replica was replaced under its readers");
  replica_.half_restored = true;
  later(world_.setup.restore_time, [this] { finish_replay(); });
}

void Machine::finish_replay() {
  if (!cache_verdict_) return later(5ms, [this] { finish_replay(); });
  const bool is_last_copy = cache_verdict_ == CacheVerdict::kLastCopy;
  if (disk_.cache.half_restored || (!is_last_copy && cache_verdict_ != CacheVerdict::kConfirmed)) {
    if (!is_last_copy) disk_.cache = {};
    return host_->restored(std::nullopt);
  }
  world_.trace(name_, "has replayed its cache");
  ++cache_replays;
  replica_ = disk_.cache;
  delivered_ = replica_.point;
  world_.oracle.check_replica(replica_.point, replica_.digest);
  host_->restored(replica_.point);
}

}  // namespace gracetree::sim
