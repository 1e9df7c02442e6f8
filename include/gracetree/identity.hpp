// A domain's identity and its owner.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace gracetree {

// A random number, made with a segment. A segment that is made again under the same name gets another, and so
// does one that is imported. No segment has the id zero.
struct DomainId {
  std::array<std::uint64_t, 2> words{};

  bool operator==(const DomainId&) const = default;
};

// 32 hexadecimal digits.
std::string to_string(const DomainId& id);

// What a segment's file is, for Domain::vouch().
enum class Origin : std::uint8_t {
  original,  // no copy has been written over it
  copy,      // nothing changed the domain while it was copied
};

// Whose data a domain holds. The host library only stores it. Each text is at most kMaxNameBytes long, and
// may be empty.
struct Owner {
  std::string cluster;
  std::string application;
  std::string history;
  std::string member;
  // The domain's id when this record was written: set_owner() fills it in. If it is not Domain::id(), the
  // segment is a copy of the one that the owner claimed.
  DomainId domain;

  bool operator==(const Owner&) const = default;
};

}  // namespace gracetree
