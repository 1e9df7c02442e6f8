// The floor for one host: a bare combining tree in which the last processor to report climbs. It has no
// guards, crash safety or backstop, and every entrant writes the root. It is a token scheme of scheme.hpp.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "peers/reclaimers.hpp"
#include "peers/thread_table.hpp"

namespace gracetree::peers {

class Floor {
  static constexpr std::size_t kFanout = 8;
  static constexpr std::size_t kCopies = 16;

  // Every section under a child began after `passed` started. Whoever sets `busy` raises `entries`, so that
  // a late attempt to clear it fails. Words are sequentially consistent, so of the last two to report, at
  // least one sees the other.
  struct Word {
    std::uint64_t busy : 1, entries : 19, passed : 44;
  };
  struct alignas(128) Node {
    std::array<std::atomic<Word>, kFanout> children;
  };
  struct alignas(128) Copy {
    std::atomic<Token> started;
  };

 public:
  explicit Floor(unsigned max_threads) : width_(max_threads), ids_(max_threads) {
    std::size_t width = max_threads;
    do width = levels_.emplace_back((width + kFanout - 1) / kFanout).size();
    while (width > 1);
  }

  // The first copy is never behind another, and the others only rise.
  Token start() {
    for (Copy& copy : copies_) __builtin_prefetch(&copy, 1);
    const Token number = ++copies_[0].started;
    for (std::size_t i = 1; i < kCopies; ++i) {
      for (Token was = number - 1; was < number && !copies_[i].started.compare_exchange_weak(was, number);)
        continue;
    }
    return number;
  }
  bool done(Token token) const { return summarise(levels_.back()[0], token).passed >= token; }
  void synchronize() {
    for (const Token token = start(); !done(token);) workload::spin_hint();
  }

  class Reader {
   public:
    explicit Reader(Floor& tree)
        : tree_(tree), id_(tree.ids_.take()), started_(tree.copies_[id_ * kCopies / tree.width_].started) {}
    Reader(const Reader&) = delete;
    ~Reader() { tree_.ids_.give_back(id_); }
    void online() {
      tree_.mark_busy(id_);
      tree_.report(id_, seen_ = tree_.copies_[0].started);
    }
    void offline() { tree_.climb(id_, tree_.word(0, id_).exchange({}).passed, 0); }
    void enter() {}
    void prefetch_safe_point() const { __builtin_prefetch(&started_); }
    void leave() {
      if (const Token number = started_.load(std::memory_order_acquire); number > seen_)
        tree_.report(id_, seen_ = number);
    }

   private:
    Floor& tree_;
    unsigned id_;
    const std::atomic<Token>& started_;
    Token seen_ = 0;
  };

 private:
  std::atomic<Word>& word(std::size_t level, std::size_t child) {
    return levels_[level][child / kFanout].children[child % kFanout];
  }

  void mark_busy(std::size_t id) {
    word(0, id) = {.busy = 1};
    for (std::size_t level = 1, child = id / kFanout; level < levels_.size(); ++level, child /= kFanout) {
      for (Word was = word(level, child);
           !word(level, child).compare_exchange_weak(was, {1, was.entries + 1U, was.passed});)
        continue;
    }
  }

  void report(std::size_t id, Token number) {
    const Token was = word(0, id).exchange({.busy = 1, .passed = number}).passed;
    const Word neighbour = levels_[0][id / kFanout].children[(id + 1) % kFanout];
    if (!neighbour.busy || neighbour.passed > was) climb(id, was, number);
  }

  // `started` was read before the children, so one that is seen idle holds nothing retired up to it.
  static Word summarise(const Node& node, Token started) {
    Word sum{.passed = started};
    for (const Word child : node.children) {
      if (child.busy) sum = {.busy = 1, .passed = std::min<Token>(sum.passed, child.passed)};
    }
    return sum;
  }

  // The child's word has just moved on from `was`. A busy sibling that is no further will climb instead. A
  // reporter's number will do for `started`; anyone else passes 0, and reads the parent's word first.
  void climb(std::size_t child, Token was, Token reported) {
    for (std::size_t level = 0; level + 1 < levels_.size(); ++level) {
      child /= kFanout;
      std::atomic<Word>& above = word(level + 1, child);
      for (Word seen{};;) {
        if (reported == 0) seen = above;
        const Word sum =
            summarise(levels_[level][child], reported != 0 ? reported : copies_[0].started.load());
        if (sum.busy && sum.passed <= was) return;
        if (reported != 0) seen = above;
        if (sum.busy && sum.passed <= seen.passed) return;
        const Word next{seen.busy && sum.busy, seen.entries, std::max<Token>(seen.passed, sum.passed)};
        if (!above.compare_exchange_strong(seen, next)) continue;
        was = seen.passed;
        break;
      }
    }
  }

  std::size_t width_;
  std::array<Copy, kCopies> copies_{};
  std::vector<std::vector<Node>> levels_;  // leaves first
  ThreadIds ids_;
};

}  // namespace gracetree::peers
