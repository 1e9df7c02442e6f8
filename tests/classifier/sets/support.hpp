// Set records for a replica that is driven by hand, and the plainest model of a set.
#pragma once

#include <set>

#include "../rules/member.hpp"
#include "classifier/cluster/sets/set_record.hpp"
#include "classifier/sets/feed.hpp"

namespace gracetree::classifier {

inline void PrintTo(const IpPrefix& prefix, std::ostream* out) { *out << format_prefix(prefix); }

inline Prefixes entries(std::initializer_list<std::string_view> texts) {
  Prefixes prefixes;
  for (const std::string_view text : texts) parse_set_entry(text, prefixes);
  put_in_order(prefixes);
  return prefixes;
}

inline std::string set_record(SetHeader header, SetLists lists = {}) {
  if (header.room == 0) header.room = kAmpleRoom.room;
  put_in_order(lists.removed);
  put_in_order(lists.added);
  std::string record;
  Encoder out(record);
  encode(out, header);
  encode(out, lists);
  return record;
}

inline Verdict change_set(AnyMember& member, const SetHeader& header, SetLists lists = {}) {
  return member.decide({.update = set_record(header, std::move(lists))});
}
inline Verdict create_set(AnyMember& member, std::string_view name, Prefixes prefixes = {}) {
  return change_set(member, {SetOperation::kCreate, name}, {.added = std::move(prefixes)});
}
inline Verdict delete_set(AnyMember& member, std::string_view name) {
  return change_set(member, {SetOperation::kDelete, name});
}
inline Prefixes prefixes_of(const Domain& domain, std::string_view name) {
  return read_set(domain, name).value_or(SetListing{}).prefixes;
}

using PlainSet = std::set<IpPrefix>;

// It shares no code with the product.
inline bool plainly_holds(const IpPrefix& prefix, Family family, const Address& address) {
  for (unsigned bit = 0; bit < prefix.length; ++bit) {
    const std::uint64_t differ =
        bit < 64 ? address.high ^ prefix.address.high : address.low ^ prefix.address.low;
    if ((differ >> (63 - bit % 64) & 1) != 0) return false;
  }
  return prefix.family == family;
}
inline bool plainly_contains(const PlainSet& set, Family family, const Address& address) {
  return std::ranges::any_of(set,
                             [&](const IpPrefix& prefix) { return plainly_holds(prefix, family, address); });
}

// Addresses whose bytes have few values, so that prefixes nest, leaves split, and nodes form at every depth.
class Clusters {
 public:
  explicit Clusters(std::uint64_t seed) : crowd_(seed) {}

  std::uint32_t below(std::size_t limit) { return crowd_.below(limit); }
  Family family() { return below(2) == 0 ? Family::kIpv4 : Family::kIpv6; }

  Address address(Family family) {
    const unsigned bytes = family == Family::kIpv4 ? 4 : 16,
                   varied = below(3) == 0 ? below(bytes) : bytes - 1;
    Address address;
    for (unsigned byte = 0; byte < bytes; ++byte) {
      const std::uint64_t value = byte == varied ? below(256) : below(bytes) == 0 ? 255 : 10;
      (byte < 8 ? address.high : address.low) |= value << (56 - byte % 8 * 8);
    }
    return address;
  }
  // `shortest` is in 32nds of an address.
  IpPrefix prefix(unsigned shortest = 0) {
    const Family own = family();
    const unsigned bits = own == Family::kIpv4 ? 32 : 128,
                   least = below(40) == 0 ? shortest * bits / 32 : bits - 5;
    const auto length = static_cast<std::uint8_t>(least + below(bits - least + 1));
    return {own, address(own).first_bits(length), length};
  }

  // A change that the set takes, and which is then made to the model.
  SetLists change(PlainSet& set, std::size_t removals, std::size_t additions, unsigned shortest = 0) {
    SetLists lists;
    for (std::size_t i = 0; i < additions; ++i) lists.added.push_back(prefix(shortest));
    for (std::size_t i = 0; i < removals && !set.empty(); ++i) {
      auto gone = set.lower_bound(prefix());
      if (gone == set.end()) gone = set.begin();
      lists.removed.push_back(*gone);
      std::erase(lists.added, *gone);
      set.erase(gone);
    }
    set.insert(lists.added.begin(), lists.added.end());
    return lists;
  }

 private:
  Crowd crowd_;
};

}  // namespace gracetree::classifier
