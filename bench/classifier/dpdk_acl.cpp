#include <arpa/inet.h>
#include <rte_acl.h>
#include <rte_eal.h>

#include "bench.hpp"

namespace gracetree::classifier::bench {
namespace {

// In network byte order. IPv4 has one word for each address, and IPv6 four.
struct Header {
  std::uint8_t protocol;
  std::uint16_t source_port, destination_port;
  std::array<std::uint32_t, 8> addresses;
};

// Starting DPDK binds the calling thread to one core, so another thread does it.
void start_dpdk() {
  static const int result = std::async(std::launch::async, [] {
                              std::array words{"classifier-bench",
                                               "--no-huge",
                                               "--no-pci",
                                               "--no-shconf",
                                               "--no-telemetry",
                                               "-m",
                                               "2048",
                                               "--log-level=1",
                                               "--force-max-simd-bitwidth=512"};
                              return rte_eal_init(words.size(), const_cast<char**>(words.data()));
                            }).get();
  if (result < 0) throw std::runtime_error("cannot start DPDK");
}

std::uint32_t word_of(Address address, unsigned word) {
  return static_cast<std::uint32_t>((word < 2 ? address.high : address.low) >> (word % 2 == 0 ? 32 : 0));
}

rte_acl_config config_for(unsigned words) {
  rte_acl_config config{1, 1, {{RTE_ACL_FIELD_TYPE_BITMASK, 1, 0, 0, offsetof(Header, protocol)}}, 0};
  const auto add = [&](std::uint8_t type, std::uint8_t size, unsigned input, std::size_t offset) {
    config.defs[config.num_fields] = {type, size, static_cast<std::uint8_t>(config.num_fields),
                                      static_cast<std::uint8_t>(input), static_cast<std::uint32_t>(offset)};
    ++config.num_fields;
  };
  for (unsigned word = 0; word < 2 * words; ++word)
    add(RTE_ACL_FIELD_TYPE_MASK, 4, word + 1, offsetof(Header, addresses) + word * sizeof(std::uint32_t));
  add(RTE_ACL_FIELD_TYPE_RANGE, 2, 2 * words + 1, offsetof(Header, source_port));
  add(RTE_ACL_FIELD_TYPE_RANGE, 2, 2 * words + 1, offsetof(Header, destination_port));
  return config;
}

void add_rule(rte_acl_ctx* context, const Packed& packed, std::uint32_t number, unsigned words) {
  const Match& match = packed.match;
  const PackedDetails terms = match.is_wide()
                                  ? *packed.details
                                  : PackedDetails{Address::of_ipv4(match.source),
                                                  Address::of_ipv4(match.destination),
                                                  {Range{match.protocol, match.last_packet().protocol},
                                                   match.source_ports, match.destination_ports},
                                                  match.source_length,
                                                  match.destination_length};
  RTE_ACL_RULE_DEF(AclRule, 11) rule{{1, RTE_ACL_MAX_PRIORITY - static_cast<int>(number), number}};
  rte_acl_field* field = rule.field;
  const Range protocols = terms.bound(Field::kProtocol);
  *field++ = {{.u8 = static_cast<std::uint8_t>(protocols.low)},
              {.u8 = static_cast<std::uint8_t>(~(protocols.low ^ protocols.high))}};
  for (const Prefix prefix :
       {Prefix{terms.source, terms.source_length}, {terms.destination, terms.destination_length}}) {
    for (unsigned word = 0; word < words; ++word)
      *field++ = {{.u32 = word_of(prefix.address, word)},
                  {.u32 = std::clamp<unsigned>(prefix.length, 32 * word, 32 * word + 32) - 32 * word}};
  }
  for (const Field port : {Field::kSourcePort, Field::kDestinationPort})
    *field++ = {{.u16 = terms.bound(port).low}, {.u16 = terms.bound(port).high}};
  if (rte_acl_add_rules(context, reinterpret_cast<rte_acl_rule*>(&rule), 1) != 0)
    throw std::runtime_error("rte_acl refuses a rule");
}

}  // namespace

struct DpdkAcl::State {
  std::unique_ptr<rte_acl_ctx, decltype(&rte_acl_free)> context{nullptr, rte_acl_free};
  std::vector<std::uint8_t> headers;
  std::vector<const std::uint8_t*> pointers;
};

DpdkAcl::DpdkAcl(std::span<const Packed> rules, std::span<const WidePacket> packets)
    : state_(std::make_unique<State>()) {
  start_dpdk();
  const unsigned words = packets.front().is_ipv6() ? 4 : 1;
  const rte_acl_config config = config_for(words);
  const rte_acl_param parameters{"rules", SOCKET_ID_ANY,
                                 static_cast<std::uint32_t>(RTE_ACL_RULE_SZ(config.num_fields)),
                                 static_cast<std::uint32_t>(rules.size())};
  state_->context.reset(rte_acl_create(&parameters));
  for (std::uint32_t number = 0; const Packed& rule : rules)
    add_rule(state_->context.get(), rule, ++number, words);
  if (rte_acl_build(state_->context.get(), &config) != 0)
    throw std::length_error("rte_acl cannot build this rule set");
  const std::size_t bytes = offsetof(Header, addresses) + sizeof(std::uint32_t) * 2 * words;
  state_->headers.resize(packets.size() * bytes);
  for (std::uint8_t* next = state_->headers.data(); const WidePacket& packet : packets) {
    Header header{packet.basic.protocol, htons(packet.basic.source_port),
                  htons(packet.basic.destination_port)};
    for (unsigned word = 0; word < 2 * words; ++word)
      header.addresses[word] =
          htonl(word_of(word < words ? packet.source() : packet.destination(), word % words));
    state_->pointers.push_back(next);
    next = std::copy_n(reinterpret_cast<const std::uint8_t*>(&header), bytes, next);
  }
}

DpdkAcl::~DpdkAcl() = default;

void DpdkAcl::classify(std::size_t first, std::span<std::uint32_t> numbers) const {
  rte_acl_classify(state_->context.get(), &state_->pointers[first], numbers.data(),
                   static_cast<std::uint32_t>(numbers.size()), 1);
}

}  // namespace gracetree::classifier::bench
