// Trees in which each reader has a fixed leaf, for one process and without crash safety or signals.
// They lost to seats: see journal/seats.md.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "host/os/atomics.hpp"
#include "host/os/os.hpp"

namespace gracetree::experiment {

using host::bit;
using host::for_each_bit;
using host::Word;

inline constexpr unsigned kFanout = 16;

// Linux's way: one grace period at a time, a mask of awaited children in each node, readers that clear
// their bit and climb, and a driver that samples every idle reader in every grace period.
class Bitmasks {
  struct alignas(128) Node {
    Word awaited;
    std::uint64_t children = 0;
  };
  struct alignas(128) Counter {
    Word ticks;  // odd while busy
  };

 public:
  explicit Bitmasks(unsigned readers) : counters_(readers) {
    for (unsigned below = readers; levels_.empty() || below > 1; below = levels_.back().size()) {
      auto& level = levels_.emplace_back((below + kFanout - 1) / kFanout);
      for (unsigned child = 0; child < below; ++child)
        level[child / kFanout].children |= bit(child % kFanout);
    }
  }

  void synchronize() {
    const std::uint64_t needed = (sequence_.load() + 3) & ~std::uint64_t{1};  // a running one does not count
    while (sequence_.load() < needed) {
      if (const std::unique_lock lock(driver_, std::try_to_lock); lock) run_one();
      host::relax();
    }
  }

  class Reader {
   public:
    Reader(Bitmasks& tree, unsigned id) : tree_(tree), id_(id) {}
    void busy() { ++tree_.counters_[id_].ticks; }
    void idle() { ++tree_.counters_[id_].ticks; }
    void quiescent() {
      if ((tree_.levels_[0][id_ / kFanout].awaited.load() & bit(id_ % kFanout)) != 0)
        tree_.report(id_ / kFanout, bit(id_ % kFanout));
    }

   private:
    Bitmasks& tree_;
    unsigned id_;
  };

 private:
  void report(std::size_t node, std::uint64_t mask) {
    for (auto& level : levels_) {
      const std::uint64_t before = level[node].awaited.fetch_and(~mask);
      if ((before & mask) == 0 || (before & ~mask) != 0) return;
      mask = bit(node % kFanout);
      node /= kFanout;
    }
  }

  void run_one() {
    ++sequence_;
    for (auto level = levels_.rbegin(); level != levels_.rend(); ++level) {
      for (Node& node : *level) node.awaited.store(node.children, host::kRelease);
    }
    host::full_fence();  // pairs with the increment in busy()
    while (levels_.back()[0].awaited.load() != 0) {
      for (std::size_t leaf = 0; leaf < levels_[0].size(); ++leaf) {
        std::uint64_t idle = 0;
        for_each_bit(levels_[0][leaf].awaited.load(), [&](unsigned place) {
          if (counters_[leaf * kFanout + place].ticks.load() % 2 == 0) idle |= bit(place);
        });
        if (idle != 0) report(leaf, idle);
      }
    }
    ++sequence_;
  }

  std::vector<Counter> counters_;
  std::deque<std::vector<Node>> levels_;
  std::mutex driver_;
  alignas(128) Word sequence_{0};  // odd while a grace period runs
};

// Watermarks over fixed leaves. With parking, a scan drops an idle reader from its leaf; without, it
// samples every reader every time.
template <bool kParking>
class FixedLeaves {
  static constexpr std::uint64_t kBusy = 1;
  static constexpr std::uint64_t kParked = 2;
  static constexpr std::uint64_t kMembers = bit(kFanout) - 1;
  static constexpr std::uint64_t kParkEvery = 256;  // grace periods

  struct alignas(128) Leaf {
    Word members{kMembers};  // and a generation above them
    alignas(64) Word started{1};
  };
  struct alignas(128) Counter {
    Word state;
    Word passed;
  };

 public:
  explicit FixedLeaves(unsigned readers)
      : leaves_((readers + kFanout - 1) / kFanout), counters_(leaves_.size() * kFanout) {}

  void synchronize() {
    const std::uint64_t ticket = ++started_;
    for (Leaf& leaf : leaves_) {
      if ((leaf.members.load() & kMembers) != 0) host::raise(leaf.started, ticket);
    }
    for (std::size_t leaf = 0; leaf < leaves_.size(); ++leaf) {
      while (!passed(leaf, ticket)) host::relax();
    }
  }

  class Reader {
   public:
    Reader(FixedLeaves& tree, unsigned id)
        : leaf_(tree.leaves_[id / kFanout]), own_(tree.counters_[id]), id_(id) {}
    void busy() {
      if ((own_.state.fetch_or(kBusy) & kParked) != 0) {
        std::uint64_t members = leaf_.members.load();
        while (!leaf_.members.compare_exchange_weak(members, (members + bit(kFanout)) | bit(id_ % kFanout))) {
        }
        own_.state.store(kBusy);
      }
      quiescent();
    }
    void idle() { own_.state.store(0, host::kRelease); }
    void quiescent() {
      const std::uint64_t started = leaf_.started.load(host::kAcquire);
      if (std::exchange(seen_, started) != started) own_.passed.store(started, host::kRelease);
    }

   private:
    Leaf& leaf_;
    Counter& own_;
    unsigned id_;
    std::uint64_t seen_ = 0;
  };

 private:
  bool passed(std::size_t index, std::uint64_t ticket) {
    Leaf& leaf = leaves_[index];
    const std::uint64_t members = leaf.members.load();
    std::uint64_t parked = 0;
    bool all = true;
    for_each_bit(members & kMembers, [&](unsigned place) {
      Counter& counter = counters_[index * kFanout + place];
      const std::uint64_t state = counter.state.load();
      if ((state & kBusy) != 0) {
        all = all && counter.passed.load() >= ticket;
      } else if (kParking && ticket % kParkEvery == 0 && host::swap_if(counter.state, state, kParked)) {
        parked |= bit(place);
      }
    });
    if (parked != 0) host::swap_if(leaf.members, members, members & ~parked);
    if (!all) host::raise(leaf.started, ticket);
    return all;
  }

  std::vector<Leaf> leaves_;
  std::vector<Counter> counters_;
  alignas(128) Word started_{1};
};

}  // namespace gracetree::experiment
