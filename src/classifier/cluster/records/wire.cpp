// A match is two bytes of codes, each of which stands for a usual value or says that the value follows.
#include "classifier/cluster/records/wire.hpp"

#include <endian.h>

#include <algorithm>

#include "classifier/details/details.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::array<std::uint8_t, 3> kUsualLengths = {0, 32, 24};
constexpr std::array<PortRange, 2> kUsualPorts = {{{0, 0xFFFF}, {1024, 0xFFFF}}};
constexpr unsigned kOnePort = 2;
constexpr unsigned kTwoPorts = 3;
constexpr std::array<std::pair<std::uint8_t, std::uint8_t>, 3> kUsualProtocols = {
    {{0, 0}, {6, 0xFF}, {17, 0xFF}}};
constexpr unsigned kHasFlags = 4;
constexpr unsigned kHasIcmpCode = 8;
constexpr unsigned kWide = 16;  // the whole second byte

// A wide match's first byte has its family, its fragments times 4, and this.
constexpr unsigned kWideHasFlags = 32;
constexpr unsigned kWideHasAddressTerms = 64;  // from FeatureLevel::k0_8
// The first byte of notes has their expiry, their counter times 4, and this.
constexpr unsigned kHasComment = 16;

// The value's place in the list, or the list's length.
template <typename List, typename Value>
unsigned code_of(const List& usual, const Value& value) {
  return static_cast<unsigned>(std::find(usual.begin(), usual.end(), value) - usual.begin());
}

// Gathers a match that is not wide, since a string would check its room and end itself again for each byte.
struct MatchBytes {
  std::array<char, 32> bytes{};
  std::size_t size = 0;

  void byte(unsigned value) { bytes[size++] = static_cast<char>(value); }
};

unsigned put_prefix(MatchBytes& out, std::uint32_t address, std::uint8_t length) {
  const unsigned code = code_of(kUsualLengths, length);
  if (code == kUsualLengths.size()) out.byte(length);
  for (unsigned bits = 0; bits < length; bits += 8) out.byte(address >> (24 - bits));
  return code;
}

void get_prefix(Decoder& in, unsigned code, std::uint32_t& address, std::uint8_t& length) {
  length = code < kUsualLengths.size() ? kUsualLengths[code] : in.byte();
  require_format(length <= 32, "a prefix is longer than an address");
  for (unsigned bits = 0; bits < length; bits += 8) address |= std::uint32_t{in.byte()} << (24 - bits);
}

unsigned put_ports(MatchBytes& out, PortRange ports) {
  if (const unsigned code = code_of(kUsualPorts, ports); code < kUsualPorts.size()) return code;
  const auto put = [&](std::uint16_t port) {
    out.byte(port >> 8);
    out.byte(port);
  };
  put(ports.low);
  if (ports.low == ports.high) return kOnePort;
  put(ports.high);
  return kTwoPorts;
}

PortRange get_ports(Decoder& in, unsigned code) {
  if (code < kUsualPorts.size()) return kUsualPorts[code];
  const auto get = [&] {
    const unsigned high = in.byte();
    return static_cast<std::uint16_t>(high << 8 | in.byte());
  };
  const std::uint16_t low = get();
  return {low, code == kOnePort ? low : get()};
}

}  // namespace

[[gnu::noinline]] void Encoder::wide_match(const PackedDetails& wide) {
  std::array prefixes{Prefix{wide.source, wide.source_length},
                      Prefix{wide.destination, wide.destination_length}};
  std::array<const AddressTerm*, 2> terms{};
  all_address_terms(wide, [&](const AddressTerm& term) {
    terms[static_cast<std::size_t>(term.side)] = &term;
    if (!term.names_set()) prefixes[static_cast<std::size_t>(term.side)] = term.prefix();
    return true;
  });
  byte(static_cast<unsigned>(wide.family) | static_cast<unsigned>(wide.fragment) << 2 |
       (wide.tcp_flags_mask != 0 ? kWideHasFlags : 0) |
       (has_address_terms(&wide) ? kWideHasAddressTerms : 0));
  byte(kWide);
  for (const Prefix& prefix : prefixes) {
    byte(prefix.length);
    const std::array<std::uint64_t, 2> halves = {htobe64(prefix.address.high), htobe64(prefix.address.low)};
    bytes_.append(reinterpret_cast<const char*>(halves.data()), (prefix.length + 7U) / 8);
  }
  for (const AddressTerm* term : std::span(terms).first(has_address_terms(&wide) ? 2 : 0)) {
    byte(term != nullptr && term->negated ? 1 : 0);
    text(term != nullptr ? term->name() : "");
  }
  if (wide.tcp_flags_mask != 0) {
    byte(wide.tcp_flags);
    byte(wide.tcp_flags_mask);
  }
  const std::size_t listed = bytes_.size();
  byte(0);
  for (const Field field : kFields) {
    const std::span<const Range> values = wide.values(field);
    if (values.empty()) continue;
    bytes_[listed] = static_cast<char>(bytes_[listed] | 1 << static_cast<int>(field));
    number(values.size());
    unsigned last = 0;
    for (const Range range : values) {
      number(range.low - std::exchange(last, range.high));
      number(range.high - range.low);
    }
  }
}

[[gnu::noinline]] Match Decoder::wide_match(unsigned shape, Details& details) try {
  require_format(shape < 2 * kWideHasAddressTerms, "a match has an unknown field");
  WideMatch wide{.family = static_cast<Family>(shape & 3), .fragment = static_cast<Fragment>(shape >> 2 & 7)};
  for (Prefix* prefix : {&wide.source, &wide.destination}) {
    prefix->length = byte();
    require_format(prefix->length <= 128, "a prefix is longer than an address");
    for (unsigned bits = 0; bits < prefix->length; bits += 8)
      (bits < 64 ? prefix->address.high : prefix->address.low) |= std::uint64_t{byte()} << (56 - bits % 64);
  }
  if ((shape & kWideHasAddressTerms) != 0) {
    wide.source_negated = byte() != 0;
    wide.source_set = text();
    wide.destination_negated = byte() != 0;
    wide.destination_set = text();
    require_format(wide.source_negated || wide.destination_negated ||
                       wide.source_set.size() + wide.destination_set.size() != 0,
                   "a match has an unknown field");
  }
  if ((shape & kWideHasFlags) != 0) {
    wide.tcp_flags = byte();
    wide.tcp_flags_mask = byte();
  }
  const unsigned listed = byte();
  for (const Field field : kFields) {
    unsigned last = 0;
    const auto next = [&] {
      require_format((last += number<std::uint16_t>()) <= highest_value(field), "a value is too large");
      return static_cast<std::uint16_t>(last);
    };
    for (unsigned left = (listed >> static_cast<int>(field) & 1) != 0 ? number<std::uint16_t>() : 0; left > 0;
         --left)
      wide[field].push_back({next(), next()});
  }
  Packed packed = pack(std::move(wide));
  details = std::move(packed.details);
  return packed.match;
} catch (const InputError& error) {
  throw FormatError(error.what());
}

void Encoder::notes(const PackedDetails& details) {
  byte(static_cast<unsigned>(details.expiry) | static_cast<unsigned>(details.counter) << 2 |
       (details.states_comment ? kHasComment : 0));
  if (details.expiry >= PackedDetails::Expiry::kUntil) number(static_cast<std::uint64_t>(details.expiry_ms));
  if (details.states_comment) text(details.comment());
}

void Decoder::notes(const Match& match, Details& details) try {
  const unsigned has = byte();
  PackedDetails stated{.expiry = static_cast<PackedDetails::Expiry>(has & 3),
                       .counter = static_cast<PackedDetails::Counter>(has >> 2 & 3)};
  require_format(vocabulary_ == Vocabulary::kDetails && has < 2 * kHasComment &&
                     stated.counter <= PackedDetails::Counter::kOn,
                 "a rule has an unknown note");
  if (stated.expiry >= PackedDetails::Expiry::kUntil) stated.expiry_ms = number<std::int64_t>();
  Notes notes = stated.notes();
  if ((has & kHasComment) != 0) notes.comment = text();
  details = with_notes(match, details.get(), notes);
} catch (const InputError& error) {
  throw FormatError(error.what());
}

[[gnu::flatten]] void Encoder::match(const Match& match, const PackedDetails* details) {
  if (match.is_wide()) return wide_match(*details);
  MatchBytes out;
  const unsigned protocol = code_of(kUsualProtocols, std::pair(match.protocol, match.protocol_mask));
  out.byte(0);
  out.byte(protocol | (match.tcp_flags_mask != 0 ? kHasFlags : 0) |
           (match.icmp_code_mask != 0 ? kHasIcmpCode : 0));
  unsigned shape = put_prefix(out, match.source, match.source_length);
  shape |= put_prefix(out, match.destination, match.destination_length) << 2;
  shape |= put_ports(out, match.source_ports) << 4;
  shape |= put_ports(out, match.destination_ports) << 6;
  out.bytes[0] = static_cast<char>(shape);
  if (protocol == kUsualProtocols.size()) {
    out.byte(match.protocol);
    out.byte(match.protocol_mask);
  }
  if (match.tcp_flags_mask != 0) {
    out.byte(match.tcp_flags);
    out.byte(match.tcp_flags_mask);
  }
  if (match.icmp_code_mask != 0) {
    out.byte(match.icmp_code);
    out.byte(match.icmp_code_mask);
  }
  bytes_.append(out.bytes.data(), out.size);
}

[[gnu::flatten]] void Decoder::match(Match& into, Details& details) {
  const unsigned shape = byte();
  const unsigned rest = byte();
  require_format(rest < (vocabulary_ == Vocabulary::kDetails ? kWide + 1 : kHasIcmpCode),
                 "a match has an unknown field");
  if (rest == kWide) {
    into = wide_match(shape, details);
    return;
  }
  Match match;
  get_prefix(*this, shape & 3, match.source, match.source_length);
  get_prefix(*this, shape >> 2 & 3, match.destination, match.destination_length);
  match.source_ports = get_ports(*this, shape >> 4 & 3);
  match.destination_ports = get_ports(*this, shape >> 6);
  if (const unsigned protocol = rest & 3; protocol < kUsualProtocols.size()) {
    std::tie(match.protocol, match.protocol_mask) = kUsualProtocols[protocol];
  } else {
    match.protocol = byte();
    match.protocol_mask = byte();
  }
  if ((rest & kHasFlags) != 0) {
    match.tcp_flags = byte();
    match.tcp_flags_mask = byte();
  }
  if ((rest & kHasIcmpCode) != 0) {
    match.icmp_code = byte();
    match.icmp_code_mask = byte();
  }
  require_format(match.valid(), "a match is not valid");
  into = match.canonical();
}

}  // namespace gracetree::classifier
