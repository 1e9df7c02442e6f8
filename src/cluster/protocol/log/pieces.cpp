#include "cluster/protocol/log/pieces.hpp"

#include "cluster/protocol/log/log_store.hpp"

namespace gracetree::protocol {
namespace {

/// A piece starts with one of these, where a whole value has its format.
constexpr char kContinued = '\xfe';
constexpr char kLast = '\xff';
/// Enough for any offset in a frame.
constexpr std::size_t kOffsetDigits = 10;

Frame join(std::span<const std::string_view> pieces) {
  std::size_t bytes = 0;
  for (const std::string_view piece : pieces) bytes += piece.size();
  std::string whole;
  whole.reserve(bytes);
  for (const std::string_view piece : pieces) whole += piece.substr(1);
  return share(std::move(whole));
}

}  // namespace

std::pair<std::string, Frame> piece_of(std::uint64_t number, std::string_view batch, std::size_t offset,
                                       std::size_t bytes) {
  std::string value(1, offset + bytes < batch.size() ? kContinued : kLast);
  value += batch.substr(offset, bytes);
  const std::string digits = std::to_string(offset);
  return {pieces_of(number).begin + std::string(kOffsetDigits - digits.size(), '0') + digits,
          share(std::move(value))};
}

KeyRange pieces_of(std::uint64_t number) { return {batch_key(number) + "/", batch_key(number + 1)}; }

bool is_continued(std::string_view value) { return value.starts_with(kContinued); }

std::vector<Frame> join_pieces(std::span<const std::string_view> values) {
  std::vector<Frame> whole;
  for (std::size_t first = 0, at = 0; at < values.size(); ++at) {
    if (is_continued(values[at])) continue;
    if (values[at].starts_with(kLast)) {
      whole.push_back(join(values.subspan(first, at + 1 - first)));
    } else {
      if (first < at) whole.push_back(join(values.subspan(first, at - first)));
      whole.push_back(share(std::string(values[at])));
    }
    first = at + 1;
  }
  return whole;
}

}  // namespace gracetree::protocol
