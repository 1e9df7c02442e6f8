// Puts a wide match in its one canonical form, names it, and packs it.
#include <fmt/format.h>
#include <netinet/in.h>
#define OPENSSL_API_COMPAT 10101  // for SHA256_Init()
#include <openssl/sha.h>

#include <functional>

#include "classifier/details/address_terms.hpp"
#include "classifier/details/details.hpp"
#include "classifier/index/wide_shape.hpp"
#include "classifier/packets/frame.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

constexpr Range whole(Field field) { return {0, highest_value(field)}; }
constexpr bool is_bounded(Field field) {
  return static_cast<std::size_t>(field) < PackedDetails::kBoundedFields;
}
constexpr bool is_in_transport_header(Field field) {
  return field >= Field::kSourcePort && field <= Field::kIcmpCode;
}

bool holds(std::span<const Range> ordered, int value) {
  const auto range = std::ranges::lower_bound(ordered, value, {}, [](Range each) { return int{each.high}; });
  return range != ordered.end() && range->low <= value;
}

void sort_and_join(Values& values) {
  if (values.size() < 2) return;
  std::ranges::sort(values);
  auto last = values.begin();
  for (const Range range : std::span(values).subspan(1)) {
    if (range.low <= last->high + 1) {
      last->high = std::max(last->high, range.high);
    } else {
      *++last = range;
    }
  }
  values.erase(last + 1, values.end());
}

void require(bool condition, const char* otherwise) {
  if (!condition) throw InputError(otherwise);
}

void narrow_protocols(WideMatch& match, Values allowed, const char* otherwise) {
  Values& protocols = match[Field::kProtocol];
  if (!protocols.empty()) std::erase_if(allowed, [&](Range one) { return !holds(protocols, one.low); });
  require(!allowed.empty(), otherwise);
  protocols = std::move(allowed);
}

// What a match asks of one of a packet's addresses.
struct AskedOfAddress {
  bool needs_term() const { return negated || !set.empty(); }
  // In a rule's lists.
  std::size_t entries() const {
    const std::size_t tail = set.empty() ? sizeof prefix.address.low : set.size();
    return needs_term() ? 1 + (sizeof(AddressTerm) + tail + sizeof(Range) - 1) / sizeof(Range) : 0;
  }
  // All that the head of the details can say of it.
  Prefix plain() const { return needs_term() ? Prefix{} : prefix; }

  AddressSide side;
  const Prefix& prefix;
  const std::string& set;
  bool negated;
};

std::array<AskedOfAddress, 2> addresses_of(const WideMatch& match) {
  return {{{AddressSide::kSource, match.source, match.source_set, match.source_negated},
           {AddressSide::kDestination, match.destination, match.destination_set, match.destination_negated}}};
}

bool needs_address_terms(const WideMatch& match) {
  return std::ranges::any_of(addresses_of(match), &AskedOfAddress::needs_term);
}

void append_term(const AskedOfAddress& asked, Values& lists) {
  const std::size_t first = lists.size();
  lists.resize(first + asked.entries(), Range{0, 0});
  lists[first] = {AddressTerm::kField, static_cast<std::uint16_t>(asked.entries() - 1)};
  const AddressTerm term{asked.side, asked.negated, static_cast<std::uint8_t>(asked.set.size()),
                         asked.prefix.length,
                         std::bit_cast<std::array<std::byte, 8>>(asked.set.empty() ? asked.prefix.address.high
                                                                                   : key_of_set(asked.set))};
  auto* const bytes = reinterpret_cast<char*>(&lists[first + 1]);
  std::memcpy(bytes, &term, sizeof term);
  asked.set.copy(bytes + sizeof term, asked.set.size());
  if (asked.set.empty())
    std::memcpy(bytes + sizeof term, &asked.prefix.address.low, sizeof asked.prefix.address.low);
}

void put_lists_in_order(WideMatch& match) {
  for (const Field field : kFields) {
    Values& values = match[field];
    for (const Range range : values)
      require(range.low <= range.high && range.high <= highest_value(field), "a range is empty or too high");
    sort_and_join(values);
  }
  if (match.tcp_flags_mask != 0)
    narrow_protocols(match, {{IPPROTO_TCP, IPPROTO_TCP}}, "tcp-flags needs proto tcp");
  if (!match[Field::kIcmpType].empty() || !match[Field::kIcmpCode].empty()) {
    Values icmp;
    if (match.family != Family::kIpv6) icmp.push_back({Packet::kIcmp, Packet::kIcmp});
    if (match.family != Family::kIpv4) icmp.push_back({WidePacket::kIcmpv6, WidePacket::kIcmpv6});
    narrow_protocols(match, icmp, "icmp-type and icmp-code need proto icmp for IPv4, or icmpv6 for IPv6");
  }
  std::size_t ranges = 0;
  for (const AskedOfAddress& asked : addresses_of(match)) ranges += asked.entries();
  for (const Field field : kFields) {
    Values& values = match[field];
    // Of the other fields, even a list of every value asks that the packet have one.
    if (is_bounded(field) && !values.empty() && values.front() == whole(field)) values.clear();
    ranges += values.size();
  }
  if (ranges > kMaxRangesInRule) {
    throw InputError(fmt::format("the rule's lists have {} numbers and ranges, and may have {}{}", ranges,
                                 kMaxRangesInRule,
                                 needs_address_terms(match) ? "; a set or a `not` counts for up to 20" : ""));
  }
}

void make_canonical(WideMatch& match) {
  require(match.family >= Family::kIpv4 && match.family <= Family::kAny && match.fragment >= Fragment::kNo &&
              match.fragment <= Fragment::kAny,
          "the family or the fragment is not valid");
  const unsigned longest = match.family == Family::kIpv4 ? 32 : match.family == Family::kIpv6 ? 128 : 0;
  for (Prefix* prefix : {&match.source, &match.destination}) {
    require(prefix->length <= longest, "a prefix is longer than an address of the match's one family");
    prefix->address = prefix->address.first_bits(prefix->length);
  }
  for (const AskedOfAddress& asked : addresses_of(match)) {
    require(asked.set.empty() || is_set_name(asked.set), kSetNameRule);
    require(asked.set.empty() || asked.prefix.length == 0,
            "an address takes a prefix or a set, and not both");
    require(!asked.negated || !asked.set.empty() || asked.prefix.length != 0, "`not` leaves no address");
  }
  match.tcp_flags &= match.tcp_flags_mask;
  put_lists_in_order(match);
  const auto asks_of_header = [&](Field field) {
    return is_in_transport_header(field) && !match[field].empty();
  };
  require(match.fragment != Fragment::kLater ||
              (match.tcp_flags_mask == 0 && std::ranges::none_of(kFields, asks_of_header)),
          "`fragment later` matches nothing beside ports, flags or an ICMP type, which only a first fragment "
          "has");
}

// For a canonical match.
void require_real_packet(const WideMatch& match) {
  const auto some_protocol = [&](auto is_such) {
    for (const Range range : match[Field::kProtocol]) {
      for (unsigned protocol = range.low; protocol <= range.high; ++protocol) {
        if (is_such(static_cast<std::uint8_t>(protocol))) return true;
      }
    }
    return match[Field::kProtocol].empty();
  };
  const auto takes_0 = [&](Field field) { return match[field].empty() || match[field][0].low == 0; };
  require((takes_0(Field::kSourcePort) && takes_0(Field::kDestinationPort)) || some_protocol(has_ports),
          "the ports match nothing, since that `proto` has none; for ICMP, give icmp-type and icmp-code");
  // A later fragment shows only the first of the headers that were cut up.
  require(
      match.family != Family::kIpv6 || match.fragment == Fragment::kLater ||
          some_protocol(std::not_fn(is_extension_header)),
      "in IPv6 that `proto` is an extension header, and matches nothing; name the protocol that follows it");
}

// Whether an IPv6 match is printed in ClassBench's columns.
bool fits_ipv6_columns(const WideMatch& match) {
  const auto fits = [&](Field field) {
    const Values& values = match[field];
    return values.empty() || (is_bounded(field) && values.size() == 1 &&
                              (field != Field::kProtocol || values[0].low == values[0].high));
  };
  return match.family == Family::kIpv6 && match.fragment == Fragment::kAny && !needs_address_terms(match) &&
         std::ranges::all_of(kFields, fits);
}

std::optional<Match> as_plain(const WideMatch& wide) {
  const auto fits = [&](Field field) {
    const Values& values = wide[field];
    const bool is_port = field == Field::kSourcePort || field == Field::kDestinationPort;
    return values.empty() ||
           (values.size() == 1 && field <= Field::kIcmpCode && (is_port || values[0].low == values[0].high));
  };
  if (wide.family != Family::kIpv4 || wide.fragment != Fragment::kAny ||
      !std::ranges::all_of(kFields, fits) || needs_address_terms(wide))
    return std::nullopt;
  const auto ports = [&](Field field) { return wide[field].empty() ? PortRange{} : wide[field][0]; };
  Match match{.source = wide.source.address.ipv4(),
              .destination = wide.destination.address.ipv4(),
              .source_ports = ports(Field::kSourcePort),
              .destination_ports = ports(Field::kDestinationPort),
              .source_length = wide.source.length,
              .destination_length = wide.destination.length,
              .tcp_flags = wide.tcp_flags,
              .tcp_flags_mask = wide.tcp_flags_mask};
  const auto fix = [&](Field field, std::uint8_t& value, std::uint8_t& mask) {
    if (wide[field].empty()) return;
    value = static_cast<std::uint8_t>(wide[field][0].low);
    mask = 0xFF;
  };
  fix(Field::kProtocol, match.protocol, match.protocol_mask);
  fix(Field::kIcmpType, match.tcp_flags, match.tcp_flags_mask);
  fix(Field::kIcmpCode, match.icmp_code, match.icmp_code_mask);
  return match;
}

// Images hold rules in order of name, so what is hashed is part of their format. The hash is cryptographic
// because attackers choose the addresses that a detector writes rules for.
std::array<std::uint32_t, 4> digest_of(const WideMatch& match) {
  std::array<std::uint8_t, 64 + (kFields.size() + kMaxRangesInRule) * sizeof(Range)> bytes;
  std::uint8_t* end = bytes.data();
  const auto put = [&](auto value, unsigned length) {
    while (length-- > 0) *end++ = static_cast<std::uint8_t>(static_cast<std::uint64_t>(value) >> 8 * length);
  };
  put(match.family, 1);
  put(match.fragment, 1);
  put(match.tcp_flags << 8 | match.tcp_flags_mask, 2);
  for (const Prefix& prefix : {match.source, match.destination}) {
    put(prefix.length, 1);
    put(prefix.address.high, 8);
    put(prefix.address.low, prefix.length > 64 ? 8 : 0);
  }
  for (const Field field : kFields) {
    if (match[field].empty()) continue;
    put(static_cast<std::size_t>(field) << 12 | match[field].size(), 2);
    for (const Range range : match[field]) put(std::uint32_t{range.low} << 16 | range.high, 4);
  }
  // No list begins with such a byte.
  for (const AskedOfAddress& asked : addresses_of(match)) {
    if (!asked.needs_term()) continue;
    put(0x80 | static_cast<unsigned>(asked.side) << 1 | (asked.negated ? 1 : 0), 1);
    put(asked.set.size(), 1);
    end = std::ranges::copy(asked.set, end).out;
  }
  // These calls need no state of OpenSSL's or of the thread's, so they also work while either is ending.
  SHA256_CTX context;
  std::array<std::uint32_t, 8> digest{};
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), static_cast<std::size_t>(end - bytes.data()));
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return {digest[0], digest[1], digest[2], digest[3]};
}

Match::Narrowness narrowness_of(const WideMatch& match) {
  const auto count = [&](Field field) {
    int values = match[field].empty() ? highest_value(field) + 1 : 0;
    for (const Range range : match[field]) values += range.high - range.low + 1;
    return values;
  };
  const auto is_other = [&](Field field) { return field >= Field::kIcmpCode && !match[field].empty(); };
  const auto [source, destination] = addresses_of(match);
  return {.prefix_bits = source.plain().length + destination.plain().length,
          .more_ports = count(Field::kSourcePort) + count(Field::kDestinationPort) - 2,
          .protocol_mask = 256 - count(Field::kProtocol),
          .flags_mask = match.tcp_flags_mask | (256 - count(Field::kIcmpType)),
          .other_terms = int{match.family != Family::kAny} + int{match.fragment != Fragment::kAny} +
                         int{needs_address_terms(match)} +
                         static_cast<int>(std::ranges::count_if(kFields, is_other))};
}

// Calls `visit(field, values)` for each list, until it returns false.
template <typename Visit>
bool all_lists(std::span<const Range> entries, Visit visit) {
  for (; !entries.empty(); entries = entries.subspan(1 + std::size_t{entries[0].high})) {
    if (entries[0].low == AddressTerm::kField) continue;
    if (!visit(static_cast<Field>(entries[0].low), entries.subspan(1, entries[0].high))) return false;
  }
  return true;
}

int value_in(const WidePacket& packet, Field field) {
  const Packet& basic = packet.basic;
  const bool states_type = (basic.tcp_flags.set | basic.tcp_flags.clear) == 0xFF;
  const std::array<int, kFields.size()> values = {
      basic.protocol,         basic.source_port,
      basic.destination_port, states_type ? basic.tcp_flags.set : WidePacket::kUnstated,
      packet.icmp_code,       packet.dscp,
      packet.length,          packet.interface};
  return values[static_cast<std::size_t>(field)];
}

}  // namespace

bool is_set_name(std::string_view name) {
  static_assert(kMaxSetNameBytes == kMaxTableNameBytes);
  return TableName::is_valid(name);
}

// Stored rules do not hold it, but every member must find the same two names to have one key.
std::uint64_t key_of_set(std::string_view name) {
  SHA256_CTX context;
  std::array<std::uint64_t, 4> digest{};
  SHA256_Init(&context);
  SHA256_Update(&context, name.data(), name.size());
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return std::max<std::uint64_t>(le64toh(digest[0]) >> 2, 1);
}

Values all_but(std::span<const Range> values, Field field) {
  Values ordered(values.begin(), values.end());
  sort_and_join(ordered);
  Values others;
  int next = 0;
  const auto add_below = [&](int end) {
    if (next < end) others.push_back({static_cast<std::uint16_t>(next), static_cast<std::uint16_t>(end - 1)});
  };
  for (const Range range : ordered) {
    require(range.low <= range.high, "a range is empty");
    add_below(range.low);
    next = range.high + 1;
  }
  add_below(highest_value(field) + 1);
  require(!others.empty(), "`not` leaves no value");
  return others;
}

Packed pack(WideMatch match, const Notes& notes) { return pack(std::move(match), notes, Written::kAnyhow); }

Packed pack(WideMatch match, const Notes& notes, Written written) {
  make_canonical(match);
  const std::optional<Match> plain = as_plain(match);
  if (written == Written::kInWords || !(plain || fits_ipv6_columns(match))) require_real_packet(match);
  if (plain) return {*plain, Details(notes)};
  const auto [source, destination] = addresses_of(match);
  PackedDetails head{.source = source.plain().address,
                     .destination = destination.plain().address,
                     .source_length = source.plain().length,
                     .destination_length = destination.plain().length,
                     .tcp_flags = match.tcp_flags,
                     .tcp_flags_mask = match.tcp_flags_mask,
                     .family = match.family,
                     .fragment = match.fragment};
  Values lists;
  for (const AskedOfAddress& asked : {source, destination}) {
    if (asked.needs_term()) append_term(asked, lists);
  }
  for (const Field field : kFields) {
    const Values& values = match[field];
    if (is_bounded(field)) {
      head.bounds[static_cast<std::size_t>(field)] =
          values.empty() ? whole(field) : Range{values.front().low, values.back().high};
    }
    if (values.size() <= (is_bounded(field) ? 1U : 0U)) continue;
    lists.push_back({static_cast<std::uint16_t>(field), static_cast<std::uint16_t>(values.size())});
    lists.insert(lists.end(), values.begin(), values.end());
  }
  const Match name = WideShape::put_in(Match::name(digest_of(match), narrowness_of(match)), head);
  const std::string_view comment = pack_notes(notes, head);
  return {name, DetailsNode::make(name, head, lists, comment)};
}

std::span<const Range> PackedDetails::values(Field field) const noexcept {
  std::span<const Range> found;
  if (is_bounded(field) && has_match() && bound(field) != whole(field))
    found = std::span(bounds).subspan(static_cast<std::size_t>(field), 1);
  all_lists(lists(), [&](Field listed, std::span<const Range> list) {
    if (listed == field) found = list;
    return listed < field;
  });
  return found;
}

bool PackedDetails::names_set() const noexcept {
  return !all_address_terms(*this, [](const AddressTerm& term) { return !term.names_set(); });
}

bool PackedDetails::lists_contain(const WidePacket& packet) const noexcept {
  const auto is_outside = [&](const AddressTerm& term) {
    return term.names_set() ||
           term.address_in(packet).first_bits(term.prefix_length) != term.prefix().address;
  };
  return all_address_terms(*this, is_outside) &&
         all_lists(lists(), [&](Field field, std::span<const Range> list) {
           if (is_in_transport_header(field) && packet.basic.later_fragment) return false;
           const int value = value_in(packet, field);
           if (field != Field::kIcmpType && field != Field::kIcmpCode) return holds(list, value);
           return packet.is_icmp() && (value < 0 || holds(list, value));
         });
}

WideMatch PackedDetails::match() const {
  WideMatch wide{family,    {source, source_length}, {destination, destination_length}, fragment,
                 tcp_flags, tcp_flags_mask};
  for (const Field field : kFields) {
    const std::span<const Range> list = values(field);
    wide[field].assign(list.begin(), list.end());
  }
  all_address_terms(*this, [&](const AddressTerm& term) {
    const bool is_source = term.side == AddressSide::kSource;
    (is_source ? wide.source_negated : wide.destination_negated) = term.negated;
    (is_source ? wide.source_set : wide.destination_set) = term.name();
    if (!term.names_set()) (is_source ? wide.source : wide.destination) = term.prefix();
    return true;
  });
  return wide;
}

}  // namespace gracetree::classifier
