#include "observe/json.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "observe/advice.hpp"
#include "observe/latency.hpp"

namespace gracetree::observe {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kOneLine = -1;
constexpr int kIndented = 2;

std::string dump(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

template <class Items, class Convert>
Json array_of(const Items& items, Convert convert) {
  Json array = Json::array();
  for (const auto& item : items) array.push_back(convert(item));
  return array;
}

Json latency_json(const LatencyBuckets& buckets) {
  const auto microseconds = [&](double fraction) {
    const auto time = quantile(buckets, fraction);
    return time ? Json(static_cast<double>(time->count()) / 1000) : Json();
  };
  return {{"p50", microseconds(0.5)},
          {"p99", microseconds(0.99)},
          {"p999", microseconds(0.999)},
          {"max", microseconds(1)}};
}

Json holder_json(const ProcessorInfo& holder) {
  return {{"name", holder.name},
          {"process", holder.process},
          {"thread", holder.thread},
          {"mode", to_string(holder.mode)},
          {"holds_grace_period", holder.holds_grace_period},
          {"held_s", seconds(holder.held_for)},
          {"state", to_string(holder.state)},
          {"interrupt_depth", holder.interrupt_depth}};
}

Json tree_node_json(const NodeInfo& node) {
  return {{"height", node.height},
          {"index", node.index},
          {"children", node.children},
          {"occupied_seats", node.occupied_seats},
          {"passed", node.passed.number()}};
}

Json pin_json(const PinInfo& pin) {
  return {{"taker", pin.taker},
          {"process", pin.process},
          {"held_s", seconds(pin.held_for)},
          {"bytes", pin.bytes}};
}

Json keeper_json(const ProcessInfo& keeper) {
  return {{"process", keeper.process},
          {"cpu_s", seconds(keeper.housekeeper_cpu)},
          {"pending_callbacks", keeper.pending_callbacks}};
}

Json domain_json(const DomainSample& domain) {
  const Snapshot& snapshot = domain.snapshot;
  const Counters& counters = snapshot.counters;
  return {
      {"name", domain.name},
      {"processors",
       {{"busy", domain.count(Mode::busy)},
        {"idle", domain.count(Mode::idle)},
        {"offline", domain.count(Mode::offline)},
        {"limit", snapshot.max_processors}}},
      {"grace_periods", {{"started", counters.started.number()}, {"completed", counters.completed.number()}}},
      {"holders", array_of(domain.holders(), holder_json)},
      {"retirements", counters.retirements},
      {"pending_frees", counters.pending_frees},
      {"pending_callbacks", domain.snapshot.pending_callbacks},
      {"retired_bytes", counters.retired_bytes},
      {"pinned_bytes", counters.pinned_bytes},
      {"pins", snapshot.pins},
      {"old_pins", array_of(snapshot.old_pins, pin_json)},
      {"retired_limit", counters.retired_limit},
      {"refused_retirements", counters.refused_retirements},
      {"refused_expedited", counters.refused_expedited},
      {"retire_to_free_us", latency_json(counters.latency_buckets)},
      {"reports",
       {{"stall", counters.stalls}, {"nesting", counters.nesting_errors}, {"crash", counters.crashes}}},
      {"heap_bytes", counters.heap_bytes},
      {"heap_used_bytes", counters.heap_used_bytes},
      {"heap_fragmented_bytes", domain.heap ? Json(domain.heap->fragmented_bytes) : Json()},
      {"staleness_s", domain.staleness ? Json(seconds(*domain.staleness)) : Json()},
      {"housekeepers", array_of(snapshot.processes, keeper_json)},
      {"fanout", snapshot.fanout},
      {"tree", array_of(snapshot.nodes, tree_node_json)}};
}

// As `host fence --incarnation` takes it. Many readers of JSON, such as jq, round a 64-bit number.
std::string hexadecimal(cluster::Incarnation incarnation) {
  return fmt::format("{:016x}", number(incarnation));
}

Json member_json(const cluster::NodeStatus& member) {
  return {{"name", member.name},
          {"state", member.state},
          {"detail", member.detail},
          {"incarnation", number(member.incarnation)},
          {"incarnation_hex", hexadecimal(member.incarnation)},
          {"accepted", number(member.progress.accepted)},
          {"applied", number(member.progress.applied)},
          {"in_force", number(member.progress.in_force)},
          {"freed", number(member.progress.freed)},
          {"messages_sent", member.traffic.messages_sent},
          {"messages_received", member.traffic.messages_received},
          {"bytes_sent", member.traffic.bytes_sent},
          {"bytes_received", member.traffic.bytes_received},
          {"refused_peers", member.traffic.refused_peers},
          {"store_bytes", member.store_bytes},
          {"history_since_ms", member.history_since_ms},
          {"history_bytes", member.history_bytes},
          {"history_problem", member.history_problem},
          {"refused", member.refused},
          {"retire_to_free_us", latency_json(member.retire_to_free)},
          {"certificate_expires", member.certificate_expires},
          {"failed_handshakes", member.failed_handshakes},
          {"checkpoint_age_s",
           member.checkpoint_written != 0 ? Json(since(member.checkpoint_written).count()) : Json()},
          {"segment_removed", member.segment_removed}};
}

Json host_json(const cluster::HostStatus& host) {
  return {{"name", host.name},
          {"incarnation", number(host.incarnation)},
          {"incarnation_hex", hexadecimal(host.incarnation)},
          {"silent", host.silent},
          {"site", host.site.empty() ? Json() : Json(host.site)},
          {"slow", host.slow},
          {"parent", host.parent.empty() ? Json() : Json(host.parent)},
          {"passed", number(host.passed)}};
}

Json lost_copy_json(const cluster::HostStatus& copy) {
  return {{"name", copy.name},
          {"incarnation", number(copy.incarnation)},
          {"incarnation_hex", hexadecimal(copy.incarnation)}};
}

Json host_holder_json(const cluster::Holder& holder) {
  return {{"host", holder.host}, {"silent", holder.silent}, {"processors", holder.processors}};
}

Json cluster_report_json(const cluster::Report& report) {
  return {{"kind", report.kind}, {"host", report.host}, {"name", report.name}, {"detail", report.detail}};
}

Json counts_json(const cluster::ProcessorCounts& counts) {
  return {{"busy", counts.busy}, {"idle", counts.idle}, {"offline", counts.offline}, {"hosts", counts.hosts}};
}

Json table_json(const classifier::TableStatus& table) {
  return {{"revision", table.revision},
          {"rules", table.rules},
          {"used_bytes", table.used_bytes},
          {"room_bytes", table.room_bytes}};
}

Json cluster_json(const cluster::Status& status, const Sample& sample) {
  const auto& counts = sample.cluster_processors;
  Json stages = Json::object();
  for (const auto& [stage, time] : stage_times(status)) stages[stage] = seconds(time);
  Json behind = Json::array();
  for (const auto& host : status.hosts) {
    if (host.behind) behind.push_back(host.name);
  }
  return {{"local", member_json(status.local)},
          {"root", status.root ? member_json(*status.root) : Json()},
          {"epoch", status.epoch},
          {"advice", advice_for(sample)},
          {"retired_bytes", status.retired_bytes},
          {"hosts", array_of(status.hosts, host_json)},
          {"processors", counts ? counts_json(*counts) : Json()},
          {"holders", array_of(status.holders, host_holder_json)},
          {"held_s", seconds(status.held_for)},
          {"behind", behind},
          {"healthy_through", number(status.healthy_through)},
          {"stages_s", stages},
          {"last_host", status.last_host.empty() ? Json() : Json(status.last_host)},
          {"silent_coordinators", status.silent_coordinators},
          {"log_lost", array_of(status.log_lost, lost_copy_json)},
          {"table", sample.table ? table_json(*sample.table) : Json()},
          {"accept_to_free_us", latency_json(status.latency_buckets)},
          {"reports", array_of(status.reports, cluster_report_json)}};
}

Json failure_json(const Failure& failure) { return {{"target", failure.target}, {"cause", failure.cause}}; }

Json segment_json(const SegmentInfo& segment) {
  return {{"name", segment.name}, {"resident_bytes", segment.resident_bytes}, {"in_use", segment.in_use}};
}

}  // namespace

std::string json_text(const Sample& sample) {
  return dump({{"domains", array_of(sample.domains, domain_json)},
               {"cluster", sample.cluster ? cluster_json(*sample.cluster, sample) : Json()},
               {"failures", array_of(sample.failures, failure_json)}},
              kIndented);
}

std::string json_text(std::span<const SegmentInfo> segments) {
  return dump(array_of(segments, segment_json), kIndented);
}

std::string json_text(const Report& report) {
  return dump({{"kind", to_string(report.kind)},
               {"name", report.name},
               {"process", report.process},
               {"thread", report.thread},
               {"age_s", seconds(report.age)},
               {"state", to_string(report.state)},
               {"depth", report.depth},
               {"evidence", report.evidence}},
              kOneLine);
}

std::string valid_utf8(const std::string& text) { return Json::parse(dump(text, kOneLine)); }

}  // namespace gracetree::observe
