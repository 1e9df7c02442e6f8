// What the packed and the tagged encoding share.
#pragma once

#include <deque>
#include <stdexcept>
#include <type_traits>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

/// The first byte of every message and stored value. Stored values of formats 1 to 3 still decode.
inline constexpr std::uint8_t kFormatVersion = 4;

class Malformed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Sound input that holds something which this release neither knows nor may ignore.
class Unsupported : public Malformed {
 public:
  explicit Unsupported(const std::string& what)
      : Malformed("it has " + what + " that only a later release knows; upgrade this member") {}
};

[[noreturn, gnu::noinline]] inline void throw_malformed(const char* complaint) { throw Malformed(complaint); }

inline void require(bool condition, const char* complaint) {
  if (!condition) throw_malformed(complaint);
}

/// Bytes of any length. A plain std::string is limited to kMaxTextBytes.
struct Blob {
  std::string bytes;
};

template <class T>
concept Sequential = std::is_same_v<T, std::vector<typename T::value_type>> ||
    std::is_same_v<T, std::deque<typename T::value_type>>;

/// The most elements that a decoded container may have.
inline constexpr std::uint64_t kMaxElements = 1 << 18;

}  // namespace gracetree::protocol
