// Fetches the lines of a large forest that coming edits will read. Each line names the next, so the ways down
// advance together, a line in each step. A lone edit takes those steps between its other cache misses.
#pragma once

#include "classifier/forest/forest.hpp"

namespace gracetree::classifier {

class Scout {
 public:
  // Forgets earlier ways. The other calls come in the read section in which `forest` was loaded.
  void start(const Forest* forest) {
    forest_ = forest != nullptr && forest->is_large ? forest : nullptr;
    count_ = 0;
  }

  void expect_link(const Match& match) {
    if (forest_ != nullptr) add(match, kNoScore);
  }
  void expect_erasure(const RuleKey& key) {
    if (forest_ != nullptr) add(key.match, forest_->scoring.of(key));
  }

  // Reads the lines that were last asked for, and asks for the next.
  void step() {
    if (count_ != 0) advance_all();
  }
  // Follows the ways to their ends, and takes no more until the next start().
  void finish() {
    while (count_ != 0) advance_all();
    forest_ = nullptr;
  }

 private:
  struct Way {
    Key<kIpv4Words> key;
    std::uint64_t free_address_bits;
    Score erased;        // or kNoScore for a link
    std::uint32_t tree;  // the next to try
    std::uint32_t edge;  // the offset that was last asked for, or 0 if that was `target`
    std::uint32_t target;
  };

  void add(const Match& match, Score erased);
  void advance_all();
  // These two return false once the way has ended.
  bool advance(Way& way) const;
  bool enter_next_tree(Way& way) const;
  void pass(Way& way, std::uint32_t node) const;

  const Forest* forest_ = nullptr;
  std::size_t count_ = 0;
  std::array<Way, 2 * kMostPrefetched> ways_;
};

}  // namespace gracetree::classifier
