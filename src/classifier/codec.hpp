// The bytes of the replicated classifier: log records and snapshots. docs/classifier.md gives the layouts.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "classifier/generator.hpp"

namespace gracetree::classifier {

class FormatError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// So many edits always fit in one record.
inline constexpr std::size_t kMaxEditsInRecord = 4096;

// A log record whose edits every replica makes in order.
std::string encode_edits(std::span<const Edit> edits);

// A record of about 5 bytes that gives generated rule `index` its next version. By default that is as large
// as its first.
std::string encode_reissue(std::uint32_t index, std::optional<std::uint32_t> bytes = std::nullopt);

// Appends a record's edits. `base` may be null. Returns false, having added nothing, if it is malformed.
bool decode_edits(std::string_view record, const Generator* base, std::vector<Edit>& edits);

// A table's contents, as their difference from a generated base.
struct TableImage {
  struct Generated {
    std::uint32_t index = 0;
    std::uint32_t version = 0;  // 0 if the rule is gone, or is no longer self-checking
    std::uint32_t bytes = 0;

    bool operator==(const Generated&) const = default;
  };

  std::uint32_t capacity = 0;
  GeneratorSpec base;              // with no rules, if there is none
  std::vector<Generated> changed;  // in order of index
  std::vector<Edit> others;        // insertions that give their versions, in order of key

  bool operator==(const TableImage&) const = default;
};

std::string encode_image(const TableImage& image);
// Throws FormatError.
TableImage decode_image(std::string_view bytes);

}  // namespace gracetree::classifier
