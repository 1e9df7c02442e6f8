// Bytes that leave in the order in which they came, in blocks of one size that are used again.
//
// Strings of changing sizes fragment the heap: when batches grow, none fits where an earlier one was, and
// the memory for a queue of them doubles.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "cluster/protocol/long_bytes.hpp"

namespace gracetree::protocol {

class ByteQueue {
 public:
  /// How many bytes have ever been appended. Places count from the first of those.
  [[nodiscard]] std::uint64_t end() const { return end_; }

  void append(std::string_view bytes) {
    while (!bytes.empty()) {
      const std::uint64_t index = end_ / kBlockBytes - first_block_;
      if (index == blocks_.size()) blocks_.emplace_back(kBlockBytes, '\0');
      const std::size_t at = end_ % kBlockBytes;
      const std::size_t count = bytes.copy(blocks_[index].data() + at, kBlockBytes - at);
      bytes.remove_prefix(count);
      end_ += count;
    }
  }

  /// `place` is at most end().
  void drop_before(std::uint64_t place) {
    for (; first_block_ < place / kBlockBytes; ++first_block_) {
      blocks_.push_back(std::move(blocks_.front()));
      blocks_.pop_front();
    }
  }

  void free_spare_blocks() { blocks_.resize((end_ + kBlockBytes - 1) / kBlockBytes - first_block_); }

  /// None of these bytes may have been dropped.
  [[nodiscard]] std::string copy(std::uint64_t begin, std::uint64_t size) const {
    std::string bytes;
    reserve_long(bytes, size);
    for (std::uint64_t place = begin; bytes.size() < size; place = begin + bytes.size())
      bytes.append(blocks_[place / kBlockBytes - first_block_], place % kBlockBytes, size - bytes.size());
    return bytes;
  }

 private:
  static constexpr std::size_t kBlockBytes = 64 << 10;

  std::deque<std::string> blocks_;  ///< Those past the end are spare.
  std::uint64_t first_block_ = 0;
  std::uint64_t end_ = 0;
};

}  // namespace gracetree::protocol
