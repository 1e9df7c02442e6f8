#include "remote/convert.hpp"

#include <endian.h>

#include "remote/rollouts.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;

static_assert(static_cast<int>(Rejection::kTooManyLabels) == v1::Receipt::TOO_MANY_LABELS &&
              static_cast<int>(ChangeKind::kRollback) == v1::Watched::Event::ROLLBACK);

std::string bytes_of(Address address, bool ipv6) {
  const std::array<std::uint64_t, 2> halves = {htobe64(address.high), htobe64(address.low)};
  return {reinterpret_cast<const char*>(halves.data()), ipv6 ? 16U : 4U};
}

Address address_in(const std::string& bytes) {
  std::array<std::uint64_t, 2> halves{};
  bytes.copy(reinterpret_cast<char*>(halves.data()), sizeof halves);
  return {be64toh(halves[0]), be64toh(halves[1])};
}

template <typename Number>
void take(Number& field, std::uint32_t value, std::uint32_t highest) {
  if (value > highest) throw InputError("a field of a packet is out of range");
  field = static_cast<Number>(value);
}

}  // namespace

void fill(v1::Receipt& out, const ChangeReceipt& receipt) {
  if (receipt.effect != Effect::kUnknown)
    out.set_effect(receipt ? v1::Receipt::APPLIED : v1::Receipt::REFUSED);
  out.set_rejection(static_cast<v1::Receipt::Rejection>(receipt.rejection));
  out.set_edit(receipt.edit);
  out.set_revision(receipt.revision);
  out.set_position(static_cast<std::uint64_t>(receipt.position));
  out.set_discarded(receipt.discarded);
  out.set_expired(receipt.expired);
  out.set_side(message_of(receipt.side));
  if (!receipt.reason.empty()) out.set_reason(receipt.reason);
}

ChangeReceipt value_of(const v1::Receipt& receipt) {
  return {.effect = receipt.effect() == v1::Receipt::APPLIED   ? Effect::kApplied
                    : receipt.effect() == v1::Receipt::REFUSED ? Effect::kRefused
                                                               : Effect::kUnknown,
          .rejection = static_cast<Rejection>(receipt.rejection()),
          .edit = receipt.edit(),
          .revision = receipt.revision(),
          .position = cluster::Position{receipt.position()},
          .discarded = receipt.discarded(),
          .reason = receipt.reason(),
          .expired = receipt.expired(),
          .side = value_of(receipt.side())};
}

void fill(v1::Packet& out, const WidePacket& packet) {
  out.set_source(bytes_of(packet.source(), packet.is_ipv6()));
  out.set_destination(bytes_of(packet.destination(), packet.is_ipv6()));
  out.set_source_port(packet.basic.source_port);
  out.set_destination_port(packet.basic.destination_port);
  out.set_protocol(packet.basic.protocol);
  out.set_flags_set(packet.basic.tcp_flags.set);
  out.set_flags_clear(packet.basic.tcp_flags.clear);
  out.set_first_fragment(packet.first_fragment);
  out.set_later_fragment(packet.basic.later_fragment);
  out.set_cut_short(packet.cut_short);
  if (packet.length >= 0) out.set_length(packet.length);
  if (packet.interface >= 0) out.set_interface(packet.interface);
  if (packet.dscp >= 0) out.set_dscp(packet.dscp);
  if (packet.icmp_code >= 0) out.set_icmp_code(packet.icmp_code);
}

WidePacket value_of(const v1::Packet& packet) {
  if (!packet.text().empty()) return parse_wide_packet(packet.text());
  const std::size_t size = packet.source().size();
  if ((size != 4 && size != 16) || packet.destination().size() != size)
    throw InputError("a packet's addresses both have 4 bytes, or both 16");
  if (packet.first_fragment() && packet.later_fragment() && !packet.cut_short())
    throw InputError("a fragment is the first or a later one");
  const Address source = address_in(packet.source());
  const Address destination = address_in(packet.destination());
  WidePacket out = size == 4
                       ? WidePacket{{source.ipv4(), destination.ipv4()}}
                       : WidePacket{.source6 = source, .destination6 = destination, .family = Family::kIpv6};
  take(out.basic.source_port, packet.source_port(), UINT16_MAX);
  take(out.basic.destination_port, packet.destination_port(), UINT16_MAX);
  take(out.basic.protocol, packet.protocol(), UINT8_MAX);
  take(out.basic.tcp_flags.set, packet.flags_set(), UINT8_MAX);
  take(out.basic.tcp_flags.clear, packet.flags_clear(), UINT8_MAX);
  out.first_fragment = packet.first_fragment();
  out.basic.later_fragment = packet.later_fragment();
  out.cut_short = packet.cut_short();
  if (packet.has_length()) take(out.length, packet.length(), highest_value(Field::kLength));
  if (packet.has_interface()) take(out.interface, packet.interface(), highest_value(Field::kInterface));
  if (packet.has_dscp()) take(out.dscp, packet.dscp(), highest_value(Field::kDscp));
  if (packet.has_icmp_code()) take(out.icmp_code, packet.icmp_code(), highest_value(Field::kIcmpCode));
  return out;
}

void fill(v1::Watched::Event& out, const service::PrintedChange& change) {
  out.set_revision(change.revision);
  out.set_kind(static_cast<v1::Watched::Event::Kind>(change.kind));
  out.set_time_ms(change.time.time_since_epoch().count());
  out.set_author(change.author);
  out.mutable_edits()->Add(change.edits.begin(), change.edits.end());
}

service::PrintedChange value_of(const v1::Watched::Event& event) {
  return {event.revision(),
          static_cast<ChangeKind>(event.kind()),
          LogTime(std::chrono::milliseconds(event.time_ms())),
          event.author(),
          {event.edits().begin(), event.edits().end()}};
}

void fill(v1::PastChanges::Change& out, const PastChange& change) {
  out.set_revision(change.revision);
  out.set_kind(static_cast<v1::Watched::Event::Kind>(change.kind));
  out.set_time_ms(change.time.time_since_epoch().count());
  out.set_author(change.author);
  for (const RuleLine& line : change.before) out.add_before(format_rule_line(line));
  for (const RuleLine& line : change.after) out.add_after(format_rule_line(line));
  out.set_rollout(change.rollout);
}

PastChange value_of(const v1::PastChanges::Change& change) {
  PastChange past{change.revision(),
                  static_cast<ChangeKind>(change.kind()),
                  time_of(change.time_ms()),
                  change.author(),
                  {},
                  {},
                  change.rollout()};
  for (const std::string& line : change.before()) past.before.push_back(parse_rule_line(line));
  for (const std::string& line : change.after()) past.after.push_back(parse_rule_line(line));
  return past;
}

void fill(v1::Counters::Count& out, const RuleCount& count) {
  out.set_number(count.key.number);
  out.set_packets(count.packets);
  out.set_bytes(count.bytes);
}

RuleCount value_of(const v1::Counters::Count& count) {
  return {{count.number()}, count.packets(), count.bytes()};
}

void fill(v1::Undo& out, const Undo& undo) {
  out.set_conflict(undo.conflict);
  for (const RuleEdit& edit : undo.edits) out.add_edits(format_edit(edit));
  if (undo.revision_to_load) out.set_revision_to_load(*undo.revision_to_load);
  out.set_rule_bytes(undo.rule_bytes);
}

Undo value_of(const v1::Undo& undo) {
  Undo plan{.conflict = undo.conflict(), .rule_bytes = undo.rule_bytes()};
  for (const std::string& edit : undo.edits()) plan.edits.push_back(parse_edit(edit));
  if (undo.has_revision_to_load()) plan.revision_to_load = undo.revision_to_load();
  return plan;
}

void fill(v1::Hosts& out, std::span<const cluster::ListedHost> hosts) {
  for (const cluster::ListedHost& host : hosts) {
    v1::Hosts::Host& added = *out.add_hosts();
    added.set_name(host.name);
    added.set_address(host.address);
    added.set_port(host.port);
    added.set_site(host.site);
    added.set_state(host.state);
    added.set_release(host.release);
    added.mutable_labels()->insert(host.labels.begin(), host.labels.end());
    if (host.staleness) added.set_staleness_us(static_cast<std::uint64_t>(host.staleness->count()));
  }
}

std::vector<cluster::ListedHost> value_of(const v1::Hosts& hosts) {
  std::vector<cluster::ListedHost> list;
  for (const v1::Hosts::Host& host : hosts.hosts()) {
    list.push_back({host.name(), host.address(), static_cast<std::uint16_t>(host.port()), host.site(),
                    host.state(), host.release()});
    list.back().labels = {host.labels().begin(), host.labels().end()};
    if (host.has_staleness_us()) list.back().staleness = std::chrono::microseconds(host.staleness_us());
  }
  return list;
}

void fill(v1::Upgrade& out, const cluster::UpgradeStatus& status) {
  out.set_level(status.level);
  out.set_finished(status.finished);
  out.set_advice(status.advice);
  for (const cluster::MemberRelease& member : status.members) {
    v1::Upgrade::Member& added = *out.add_members();
    added.set_name(member.name);
    added.set_release(member.release);
    added.set_level(member.level);
  }
}

cluster::UpgradeStatus value_of(const v1::Upgrade& upgrade) {
  cluster::UpgradeStatus status{upgrade.level(), upgrade.finished(), upgrade.advice()};
  for (const v1::Upgrade::Member& member : upgrade.members())
    status.members.push_back({member.name(), member.release(), member.level()});
  return status;
}

void fill(v1::Coordinators& out, const std::vector<cluster::CoordinatorInfo>& all) {
  for (const cluster::CoordinatorInfo& each : all) {
    v1::Coordinators::Coordinator& added = *out.add_coordinators();
    added.set_name(each.name);
    added.set_address(each.address);
    added.set_port(each.port);
    added.set_site(each.site);
    added.set_state(each.state);
    added.set_votes(each.votes);
    added.set_detail(each.detail);
  }
}

std::vector<cluster::CoordinatorInfo> value_of(const v1::Coordinators& in) {
  std::vector<cluster::CoordinatorInfo> all;
  for (const auto& each : in.coordinators()) {
    all.push_back({each.name(), each.address(), static_cast<std::uint16_t>(each.port()), each.site(),
                   each.state(), each.votes(), each.detail()});
  }
  return all;
}

}  // namespace gracetree::remote
