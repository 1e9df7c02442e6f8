// How wide rules are hashed. A shape is to a wide rule what a tuple is to a plain one: the bits that make its
// key. There are only 256 shapes, so an index lists them as a set.
//
// A wide rule is also found by its name alone. So the name carries the shape and the key. Stored images are
// in order of names, so neither may ever change.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "classifier/hash.hpp"
#include "gracetree/classifier/details.hpp"

namespace gracetree::classifier {

// Bits: IPv6 7, the destination port 6, the rung of the source's length 5..3, that of the destination's 2..0.
class WideShape {
 public:
  constexpr explicit WideShape(unsigned bits) : bits_(static_cast<std::uint8_t>(bits)) {}
  static constexpr WideShape of(const Match& name) { return WideShape(name.icmp_code_mask); }
  static constexpr std::uint32_t key_of(const Match& name) { return name.source; }

  // The name, with the shape and the key of its terms.
  static constexpr Match put_in(Match name, const PackedDetails& terms) {
    const bool ipv6 = terms.family == Family::kIpv6;
    const auto rung = [&](unsigned length) {
      return static_cast<unsigned>(std::ranges::upper_bound(kLengths[ipv6], length) - kLengths[ipv6].begin() -
                                   1);
    };
    const Range ports = terms.bound(Field::kDestinationPort);
    const WideShape shape((ipv6 ? kIpv6 : 0) | (ports.low == ports.high ? kPort : 0) |
                          rung(terms.source_length) << 3 | rung(terms.destination_length));
    name.icmp_code_mask = shape.bits_;
    name.source = shape.key(terms.source, terms.destination, ports.low);
    return name;
  }

  constexpr unsigned bits() const { return bits_; }
  // A rule for both families has no address, and a shape of IPv4's.
  constexpr bool admits(const WidePacket& packet) const {
    return ((bits_ & kIpv6) != 0) == packet.is_ipv6() || (bits_ & ~kPort) == 0;
  }
  constexpr std::uint32_t key_of(const WidePacket& packet) const {
    return key(packet.source(), packet.destination(), packet.basic.destination_port);
  }

 private:
  static constexpr unsigned kIpv6 = 0x80;
  static constexpr unsigned kPort = 0x40;
  static constexpr std::array<std::array<unsigned, 8>, 2> kLengths = {
      {{0, 8, 12, 16, 20, 24, 28, 32}, {0, 20, 32, 48, 56, 64, 112, 128}}};

  constexpr std::uint32_t key(Address source, Address destination, std::uint16_t port) const {
    const auto& lengths = kLengths[bits_ >> 7];
    std::uint64_t hash = (bits_ & kPort) != 0 ? port : 0;
    for (const Address part :
         {source.first_bits(lengths[bits_ >> 3 & 7]), destination.first_bits(lengths[bits_ & 7])})
      hash = mix(mix(hash) ^ part.high) ^ part.low;
    return static_cast<std::uint32_t>(mix(hash));
  }

  std::uint8_t bits_;
};

// The wide rules that an index has ever held. The set only grows, so a writer may stop anywhere.
class WideShapes {
 public:
  // Comes before the change that adds the rule is committed.
  void admit(WideShape shape, std::uint32_t number) {
    const std::uint32_t bit = 1U << shape.bits() % 32;
    if ((shapes_[shape.bits() / 32].load() & bit) == 0) shapes_[shape.bits() / 32] |= bit;
    for (std::uint32_t seen = inverted_bound_;
         seen < ~number && !inverted_bound_.compare_exchange_weak(seen, ~number);) {
    }
  }

  // The lowest number of any of them, or UINT32_MAX.
  std::uint32_t bound() const { return ~inverted_bound_.load(); }

  // Calls `visit(shape)` for each shape whose rules the packet could match.
  template <typename Visit>
  void for_each(const WidePacket& packet, Visit visit) const {
    for (unsigned word = 0; word < shapes_.size(); ++word) {
      for (std::uint32_t left = shapes_[word].load(); left != 0; left &= left - 1) {
        const WideShape shape(32 * word + static_cast<unsigned>(std::countr_zero(left)));
        if (shape.admits(packet)) visit(shape);
      }
    }
  }

 private:
  std::array<std::atomic<std::uint32_t>, 8> shapes_;
  std::atomic<std::uint32_t> inverted_bound_;
};

}  // namespace gracetree::classifier
