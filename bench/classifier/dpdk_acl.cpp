#include <arpa/inet.h>
#include <rte_acl.h>
#include <rte_eal.h>

#include "bench.hpp"

namespace gracetree::classifier::bench {
namespace {

// In network byte order.
struct Header {
  std::uint8_t protocol;
  std::uint32_t source, destination;
  std::uint16_t source_port, destination_port;
};
constexpr unsigned kFields = 5;
RTE_ACL_RULE_DEF(AclRule, kFields);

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

AclRule rule_for(const Match& match, std::uint32_t number) {
  AclRule rule{};
  rule.data = {1, RTE_ACL_MAX_PRIORITY - static_cast<int>(number), number};
  rule.field[0] = {{.u8 = match.protocol}, {.u8 = match.protocol_mask}};
  rule.field[1] = {{.u32 = match.source}, {.u32 = match.source_length}};
  rule.field[2] = {{.u32 = match.destination}, {.u32 = match.destination_length}};
  rule.field[3] = {{.u16 = match.source_ports.low}, {.u16 = match.source_ports.high}};
  rule.field[4] = {{.u16 = match.destination_ports.low}, {.u16 = match.destination_ports.high}};
  return rule;
}

}  // namespace

struct DpdkAcl::State {
  std::unique_ptr<rte_acl_ctx, decltype(&rte_acl_free)> context{nullptr, rte_acl_free};
  std::vector<Header> headers;
  std::vector<const std::uint8_t*> pointers;
};

DpdkAcl::DpdkAcl(std::span<const Match> matches, std::span<const Packet> packets)
    : state_(std::make_unique<State>()) {
  start_dpdk();
  std::vector<AclRule> rules;
  for (const Match& match : matches)
    rules.push_back(rule_for(match, static_cast<std::uint32_t>(rules.size() + 1)));
  const auto count = static_cast<std::uint32_t>(rules.size());
  const rte_acl_param parameters{"rules", SOCKET_ID_ANY, RTE_ACL_RULE_SZ(kFields), count};
  const rte_acl_config config{1,
                              kFields,
                              {{RTE_ACL_FIELD_TYPE_BITMASK, 1, 0, 0, offsetof(Header, protocol)},
                               {RTE_ACL_FIELD_TYPE_MASK, 4, 1, 1, offsetof(Header, source)},
                               {RTE_ACL_FIELD_TYPE_MASK, 4, 2, 2, offsetof(Header, destination)},
                               {RTE_ACL_FIELD_TYPE_RANGE, 2, 3, 3, offsetof(Header, source_port)},
                               {RTE_ACL_FIELD_TYPE_RANGE, 2, 4, 3, offsetof(Header, destination_port)}},
                              0};
  state_->context.reset(rte_acl_create(&parameters));
  if (rte_acl_add_rules(state_->context.get(), reinterpret_cast<rte_acl_rule*>(rules.data()), count) != 0 ||
      rte_acl_build(state_->context.get(), &config) != 0)
    throw std::runtime_error("rte_acl cannot build this rule set");
  for (const Packet& packet : packets) {
    state_->headers.push_back({packet.protocol, htonl(packet.source), htonl(packet.destination),
                               htons(packet.source_port), htons(packet.destination_port)});
  }
  for (const Header& header : state_->headers)
    state_->pointers.push_back(reinterpret_cast<const std::uint8_t*>(&header));
}

DpdkAcl::~DpdkAcl() = default;

void DpdkAcl::classify(std::size_t first, std::span<std::uint32_t> numbers) const {
  rte_acl_classify(state_->context.get(), &state_->pointers[first], numbers.data(),
                   static_cast<std::uint32_t>(numbers.size()), 1);
}

}  // namespace gracetree::classifier::bench
