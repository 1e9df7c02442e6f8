// What a rule may have beyond an IPv4 5-tuple and an action: a wide match, and notes such as a comment.
//
//   WideMatch wide{.family = Family::kIpv6, .destination = {{0x2001'0DB8'0000'0000, 0}, 48}};
//   wide[Field::kSourcePort] = {{53, 53}, {123, 123}};
//   const auto [match, details] = pack(wide, {.comment = "reflectors"});
//   rules.submit(RuleEdit{.operation = Operation::kInsert, .number = 10, .match = match, .details =
//   details});
//
// rule_file.hpp makes the same from text. A rule with no details pays nothing for them.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "gracetree/classifier/match.hpp"

namespace gracetree::classifier {

// From a file, what() reads "FILE:LINE: cause" or "FILE: cause".
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The parts of a packet for which a rule may list values. The numbers are stored.
enum class Field : std::uint8_t {
  kProtocol,
  kSourcePort,
  kDestinationPort,
  kIcmpType,
  kIcmpCode,
  kDscp,
  kLength,
  kInterface,
};
inline constexpr std::array kFields = {Field::kProtocol, Field::kSourcePort, Field::kDestinationPort,
                                       Field::kIcmpType, Field::kIcmpCode,   Field::kDscp,
                                       Field::kLength,   Field::kInterface};

constexpr std::uint16_t highest_value(Field field) {
  constexpr std::array<std::uint16_t, kFields.size()> kHighest = {255, 65535, 65535, 255,
                                                                  255, 63,    65535, 65535};
  return kHighest[static_cast<std::size_t>(field)];
}

using Range = PortRange;
using Values = std::vector<Range>;

// The field's other values, in order. Throws InputError if there are none.
Values all_but(std::span<const Range> values, Field field);

inline constexpr std::size_t kMaxRangesInRule = 256;  // in all its lists, once neighbours are joined
inline constexpr std::size_t kMaxCommentBytes = 255;

struct Prefix {
  Address address = {};
  std::uint8_t length = 0;

  bool operator==(const Prefix&) const = default;
};

inline constexpr std::size_t kMaxSetNameBytes = 63;
// A letter or digit, and then letters, digits, '.', '_' and '-'.
bool is_set_name(std::string_view name);
// What lookups know a set by. It has 62 bits, and is not 0.
std::uint64_t key_of_set(std::string_view name);

// Any set of packets that a rule can be for. The default holds all packets of both families.
struct WideMatch {
  Family family = Family::kAny;  // a prefix needs one family
  Prefix source = {};
  Prefix destination = {};
  Fragment fragment = Fragment::kAny;
  // Flags make the match one for TCP alone, as an ICMP type or code makes it one for its family's ICMP.
  std::uint8_t tcp_flags = 0;
  std::uint8_t tcp_flags_mask = 0;
  std::array<Values, kFields.size()> lists = {};  // in any order; an empty list asks for nothing
  // In place of a prefix, the name of one of the cluster's sets; see sets.hpp.
  std::string source_set = {};
  std::string destination_set = {};
  // The address must lie outside the prefix or the set.
  bool source_negated = false;
  bool destination_negated = false;

  Values& operator[](Field field) { return lists[static_cast<std::size_t>(field)]; }
  const Values& operator[](Field field) const { return lists[static_cast<std::size_t>(field)]; }
  bool operator==(const WideMatch&) const = default;
};

// A time by the clock of the cluster's root.
using LogTime = std::chrono::sys_time<std::chrono::milliseconds>;
using Deadline = LogTime;
inline constexpr Deadline kNever = Deadline::max();

// What a rule carries beside its match and action. An edit removes a note by stating kNever, false or "".
struct Notes {
  std::optional<Deadline> until = {};
  std::optional<std::chrono::milliseconds> expires_in = {};  // in place of `until`, from when it is logged
  std::optional<bool> counter = {};
  std::optional<std::string> comment = {};  // UTF-8, with no control characters

  bool operator==(const Notes&) const = default;
};

// Details as they lie in a rule's block: this head, then the lists, then the comment. They hold no pointer.
struct PackedDetails {
  enum class Expiry : std::uint8_t { kUnstated, kNone, kUntil, kExpiresIn };
  enum class Counter : std::uint8_t { kUnstated, kOff, kOn };

  // The first three fields have a range here. It covers the field's list, if there is one.
  static constexpr std::size_t kBoundedFields = 3;

  Address source = {};
  Address destination = {};
  std::array<Range, kBoundedFields> bounds = {};
  std::uint8_t source_length = 0;
  std::uint8_t destination_length = 0;
  std::uint8_t tcp_flags = 0;
  std::uint8_t tcp_flags_mask = 0;
  Family family = {};  // 0 if there are only notes
  Fragment fragment = {};
  // Each list is an entry that holds its Field and its count of ranges, and then the ranges in order.
  std::uint16_t list_entries = 0;

  Expiry expiry = Expiry::kUnstated;
  Counter counter = Counter::kUnstated;
  bool states_comment = false;
  std::uint8_t comment_bytes = 0;
  std::int64_t expiry_ms = 0;

  constexpr std::uint32_t size() const {
    return static_cast<std::uint32_t>(sizeof *this + list_entries * sizeof(Range) + comment_bytes);
  }
  constexpr bool has_match() const { return family != Family{}; }
  constexpr bool has_notes() const {
    return expiry != Expiry::kUnstated || counter != Counter::kUnstated || states_comment;
  }
  constexpr Range bound(Field field) const { return bounds[static_cast<std::size_t>(field)]; }
  constexpr Deadline deadline() const {
    return expiry == Expiry::kUntil ? Deadline(std::chrono::milliseconds(expiry_ms)) : kNever;
  }
  std::span<const Range> lists() const { return {reinterpret_cast<const Range*>(this + 1), list_entries}; }
  std::string_view comment() const {
    return {reinterpret_cast<const char*>(lists().data() + list_entries), comment_bytes};
  }
  // In order, or none if the match does not ask for the field.
  std::span<const Range> values(Field field) const noexcept;

  // Whether the packet matches. False if there are only notes, or if the match names a set, which only a
  // lookup can ask.
  bool contains(const WidePacket& packet) const noexcept {
    return contains_but_for_sets(packet) && (list_entries == 0 || !names_set());
  }
  bool names_set() const noexcept;
  bool contains_but_for_sets(const WidePacket& packet) const noexcept {
    const auto shares = [](auto a, auto b) { return (static_cast<int>(a) & static_cast<int>(b)) != 0; };
    const Packet& basic = packet.basic;
    const bool needs_transport_header = bound(Field::kSourcePort) != Range{} ||
                                        bound(Field::kDestinationPort) != Range{} || tcp_flags_mask != 0;
    return shares(family, packet.is_ipv6() ? Family::kIpv6 : Family::kIpv4) &&
           packet.destination().first_bits(destination_length) == destination &&
           packet.source().first_bits(source_length) == source &&
           bound(Field::kProtocol).contains(basic.protocol) &&
           bound(Field::kSourcePort).contains(basic.source_port) &&
           bound(Field::kDestinationPort).contains(basic.destination_port) &&
           (((basic.tcp_flags.set & ~tcp_flags) | (basic.tcp_flags.clear & tcp_flags)) & tcp_flags_mask) ==
               0 &&
           shares(fragment, packet.fragment()) && !(basic.later_fragment && needs_transport_header) &&
           (list_entries == 0 || lists_contain(packet));
  }
  bool lists_contain(const WidePacket& packet) const noexcept;

  WideMatch match() const;  // if has_match()
  Notes notes() const;
};

struct Rule;

// A counted handle to PackedDetails that never change, or to none. Copies are cheap, on any thread.
class Details {
 public:
  constexpr Details() = default;
  // Throws InputError if a note is past its limit.
  explicit Details(const Notes& notes);
  // A copy of details_of(rule_in_table) that outlasts the read section.
  static Details of(const Rule& rule_in_table);

  constexpr Details(const Details& other) noexcept : packed_(other.packed_) {
    if (packed_ != nullptr) hold();
  }
  constexpr Details(Details&& other) noexcept : packed_(std::exchange(other.packed_, nullptr)) {}
  constexpr Details& operator=(Details other) noexcept {
    std::swap(packed_, other.packed_);
    return *this;
  }
  constexpr ~Details() {
    if (packed_ != nullptr) release();
  }

  constexpr explicit operator bool() const { return packed_ != nullptr; }
  constexpr const PackedDetails* get() const { return packed_; }
  constexpr const PackedDetails& operator*() const { return *packed_; }
  constexpr const PackedDetails* operator->() const { return packed_; }

  constexpr bool has_notes() const { return packed_ != nullptr && packed_->has_notes(); }
  // Whether these have the terms of `match` if it is wide, and no terms if it is not.
  constexpr bool go_with(const Match& match) const {
    return packed_ != nullptr && packed_->has_match() ? name() == match : !match.is_wide();
  }
  bool operator==(const Details& other) const noexcept;

 private:
  friend struct DetailsNode;
  const Match& name() const noexcept;
  void hold() const noexcept;
  void release() const noexcept;

  const PackedDetails* packed_ = nullptr;
};

struct Packed {
  Match match;
  Details details;
};

// A set that a Match can describe gets that Match, and any other its name. Throws InputError if no packet
// could match, or if a term or a note is past its limit.
Packed pack(WideMatch match, const Notes& notes = {});

}  // namespace gracetree::classifier
