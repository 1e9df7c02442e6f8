// What a rule asks of an address beyond a prefix: to be in a set, or outside a set or a prefix.
//
// Such a term lies before the lists of a rule's details, in the form of a list. Its field's low byte is that
// of the interface, so a reader of release 0.7.0 that is still running looks nothing up out of bounds.
#pragma once

#include <cstring>
#include <set>

#include "gracetree/classifier/details.hpp"

namespace gracetree::classifier {

inline constexpr const char* kSetNameRule =
    "a set's name is a letter or digit, and then up to 62 of those, '.', '_' and '-'";

enum class AddressSide : std::uint8_t { kSource, kDestination };

struct AddressTerm {
  static constexpr std::uint16_t kField = 0x100 | static_cast<std::uint16_t>(Field::kInterface);

  bool names_set() const { return name_bytes != 0; }
  std::string_view name() const { return {reinterpret_cast<const char*>(this + 1), name_bytes}; }
  // As key_of_set() gives it.
  std::uint64_t key() const {
    std::uint64_t value = 0;
    std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }
  // Unless it names a set.
  Prefix prefix() const {
    Prefix value{{}, prefix_length};
    std::memcpy(&value.address.high, bytes.data(), sizeof value.address.high);
    std::memcpy(&value.address.low, this + 1, sizeof value.address.low);
    return value;
  }
  Address address_in(const WidePacket& packet) const {
    return side == AddressSide::kSource ? packet.source() : packet.destination();
  }

  AddressSide side;
  bool negated;
  std::uint8_t name_bytes;
  std::uint8_t prefix_length;
  std::array<std::byte, 8> bytes;  // The name, or the prefix's low half, follows.
};
static_assert(sizeof(AddressTerm) % sizeof(Range) == 0);

// Calls `visit(term)` for the source's and then the destination's, until it returns false.
template <typename Visit>
bool all_address_terms(const PackedDetails& details, Visit visit) {
  for (std::span<const Range> rest = details.lists(); !rest.empty() && rest[0].low == AddressTerm::kField;
       rest = rest.subspan(1 + std::size_t{rest[0].high})) {
    if (!visit(*reinterpret_cast<const AddressTerm*>(&rest[1]))) return false;
  }
  return true;
}

// A rule with one needs FeatureLevel::k0_8.
inline bool has_address_terms(const PackedDetails* details) {
  return details != nullptr && details->list_entries != 0 && details->lists()[0].low == AddressTerm::kField;
}

// Those of some rules.
struct AddressTerms {
  void add(const PackedDetails* details) {
    if (!has_address_terms(details)) return;
    any = true;
    all_address_terms(*details, [this](const AddressTerm& term) {
      if (term.names_set() && !sets.contains(term.name())) sets.emplace(term.name());
      return true;
    });
  }

  bool any = false;
  std::set<std::string, std::less<>> sets = {};
};

}  // namespace gracetree::classifier
