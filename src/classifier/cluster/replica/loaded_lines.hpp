// What the lines of a load mean, to every kind of store.
#pragma once

#include "classifier/cluster/records/image.hpp"

namespace gracetree::classifier {

// The rule that a line gives. `old` is the rule whose match it shares at the switch, or null. Where several
// rules share a match, the first line takes after the first rule, and so on. Lines left over take after the
// last rule.
inline Rule resolve_line(const RuleLine& line, const Rule* old) {
  const Rule kept = old != nullptr ? *old : Rule{};
  const std::uint32_t action = line.action.value_or(kept.action);
  if (line.version == 0 && old != nullptr && action == old->action) return {line.key, action, old->version};
  return Edit{.key = line.key, .action = action, .version = line.version}.result(kept.version);
}

// Counts an image's blocks as it is read. The calls throw FormatError if the header has other bytes.
class ImageTally {
 public:
  static BlockSizes sizes_of(std::span<const ImageRule> rules) {
    BlockSizes sizes;
    for (auto rule = rules.begin(); rule != rules.end();) {
      const std::uint32_t bytes = rule->bytes;
      const auto end =
          std::find_if(rule, rules.end(), [&](const ImageRule& each) { return each.bytes != bytes; });
      sizes.add(static_cast<std::uint32_t>(Domain::rounded_bytes(bytes)),
                static_cast<std::uint32_t>(end - rule));
      rule = end;
    }
    return sizes;
  }

  void add(const BlockSizes& piece, const Totals& header) {
    for (const BlockSizes::Size& size : piece.sizes()) {
      bytes_ += std::uint64_t{size.bytes} * size.rules;
      sizes_.add(size.bytes, size.rules);
    }
    require_format(bytes_ <= header.bytes, "the rules are larger than their header says");
  }
  void end(const ImageReader& image) const {
    require_format(bytes_ + image.notes().expired_bytes == image.totals().bytes,
                   "the rules are smaller than their header says");
  }
  std::uint64_t bytes() const { return bytes_; }
  BlockSizes sizes() const { return sizes_.rebuilt(); }

 private:
  BlockSizes sizes_;
  std::uint64_t bytes_ = 0;
};

}  // namespace gracetree::classifier
