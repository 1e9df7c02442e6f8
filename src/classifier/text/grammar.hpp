// The two forms of a rule: ClassBench's columns, and words. docs/reference/rule-syntax.md gives both.
#pragma once

#include <memory>

#include "classifier/text/fields.hpp"

namespace gracetree::classifier {

struct Name {
  std::string_view word;
  std::uint8_t value;
};

inline constexpr std::array<std::string_view, kFields.size()> kFieldWords = {
    "proto", "sport", "dport", "icmp-type", "icmp-code", "dscp", "length", "interface"};
inline constexpr auto kProtocolNames = std::to_array<Name>({{"tcp", 6},
                                                            {"udp", 17},
                                                            {"icmp", 1},
                                                            {"icmpv6", 58},
                                                            {"ipv6-icmp", 58},
                                                            {"igmp", 2},
                                                            {"ipip", 4},
                                                            {"dccp", 33},
                                                            {"rsvp", 46},
                                                            {"gre", 47},
                                                            {"esp", 50},
                                                            {"ah", 51},
                                                            {"eigrp", 88},
                                                            {"ospf", 89},
                                                            {"pim", 103},
                                                            {"vrrp", 112},
                                                            {"l2tp", 115},
                                                            {"sctp", 132},
                                                            {"udplite", 136}});
inline constexpr auto kFlagNames = std::to_array<Name>({{"none", 0},
                                                        {"fin", 1},
                                                        {"syn", 2},
                                                        {"rst", 4},
                                                        {"psh", 8},
                                                        {"ack", 16},
                                                        {"urg", 32},
                                                        {"ece", 64},
                                                        {"cwr", 128}});
inline constexpr auto kFragmentNames =
    std::to_array<Name>({{"no", 1}, {"first", 2}, {"later", 4}, {"yes", 6}});

inline constexpr std::string_view kIfUnchangedSince = "if-unchanged-since";

// All that a line says after its rule's number.
struct RuleText {
  std::optional<Match> match;
  Details details;
  std::optional<std::uint32_t> action;
  std::optional<std::uint32_t> version;
  std::optional<std::uint64_t> if_unchanged_since;  // Only an edit may have it.
  std::optional<std::uint32_t> id;                  // Some ClassBench sets have it in place of the flags.
};

// IPv4 unless the source is IPv6.
inline WidePacket packet_between(const IpAddress& source, const IpAddress& destination) {
  if (source.family != Family::kIpv6) return {{source.address.ipv4(), destination.address.ipv4()}};
  return {.source6 = source.address, .destination6 = destination.address, .family = Family::kIpv6};
}

bool begins_with_column_or_term(std::string_view text);

// What follows kIfUnchangedSince.
std::uint64_t read_revision(Fields& fields);

// These read to the end of the line.
RuleText read_rule_text(Fields& fields);
// `columns` is what the line's first five columns have said, if it has them.
WidePacket read_packet_words(Fields& fields, const std::optional<WidePacket>& columns);

// Reads ClassBench's columns into `text`, but returns an IPv6 match, which has yet to be packed.
std::unique_ptr<WideMatch> read_columns(Fields& fields, RuleText& text);

}  // namespace gracetree::classifier
