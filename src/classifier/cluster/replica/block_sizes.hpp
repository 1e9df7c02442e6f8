// How many of a table's rules have each size of block. Only span_rule.hpp judges by the peaks and held spans.
#pragma once

#include <span>
#include <vector>

#include "classifier/details/details.hpp"
#include "gracetree/classifier/table.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree::classifier {

// What a block of `bytes` takes of a span, with its part of the span's unused end.
std::uint32_t share_of_span(std::uint32_t bytes);

// About what a table that has just been built takes of a host's memory. No verdict depends on it.
std::uint64_t bytes_when_built(const Totals& totals);

// Spans that no live table counts, and that old versions keep until the frees of a record have run.
struct HeldSpans {
  cluster::Position until{};
  std::uint32_t spans = 0;
  std::uint32_t block_bytes = 0;  // of those spans' blocks; for whole tables, the bytes beyond the spans

  bool operator==(const HeldSpans&) const = default;
};

// Of those that are not free once frees have run through `reclaimed`.
std::uint64_t bytes_held(std::span<const HeldSpans> held, cluster::Position reclaimed);

class BlockSizes {
 public:
  // Domain::rounded_bytes() gives no more sizes than this.
  static constexpr std::size_t kMost = 112;

  struct Size {
    std::uint32_t bytes = 0;  // as Domain::rounded_bytes() gives them
    std::uint32_t rules = 0;
    std::uint32_t peak = 0;  // the most rules after any change

    bool operator==(const Size&) const = default;
  };

  BlockSizes() = default;
  BlockSizes(std::span<const Size> sizes, std::uint64_t undeclared_allowance) {
    assign(sizes, undeclared_allowance);
  }
  void assign(std::span<const Size> sizes, std::uint64_t undeclared_allowance) {
    sizes_.assign(sizes.begin(), sizes.end());
    undeclared_allowance_ = undeclared_allowance;
  }
  // Of a table that has just been built. It is exact if all the rules have one size.
  static BlockSizes of(const Totals& totals);

  // The edits of a change, and then its end.
  void add(std::uint32_t bytes, std::uint32_t rules = 1);
  void remove(std::uint32_t bytes) { --find(bytes).rules; }
  void end_change();
  // The same rules in a table that has just been built.
  BlockSizes rebuilt() const;

  std::uint32_t largest() const { return sizes_.empty() ? kMinRuleBytes : sizes_.back().bytes; }
  // How many more bytes replacements may take than their writers declared, who did not know of the last
  // switch.
  std::uint64_t undeclared_allowance() const { return undeclared_allowance_; }
  void set_undeclared_allowance(std::uint64_t bytes) { undeclared_allowance_ = bytes; }
  // In order of size.
  std::span<const Size> sizes() const { return sizes_; }
  bool operator==(const BlockSizes&) const = default;

  NoteCounts notes;             // An image does not store these, since its reader counts them.
  std::vector<HeldSpans> held;  // One at most for each size. A snapshot has them in its TableList.

 private:
  Size& find(std::uint32_t bytes);

  std::vector<Size> sizes_;
  std::uint64_t undeclared_allowance_ = 0;
};

}  // namespace gracetree::classifier
