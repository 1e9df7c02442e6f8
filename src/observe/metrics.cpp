#include "observe/metrics.hpp"

#include <fmt/format.h>

#include <limits>
#include <map>
#include <set>

#include "observe/json.hpp"
#include "observe/latency.hpp"

namespace gracetree::observe {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

// Bounds the number of series when a whole process stalls.
constexpr std::size_t kNamedHolders = 32;
constexpr std::size_t kCountedRules = 1024;

// The format escapes only the line end, and a name must not drive the terminal that shows it.
std::string label_text(const std::string& name) {
  std::string text;
  for (const char each : valid_utf8(name)) {
    const bool is_control = (static_cast<unsigned char>(each) < ' ' && each != '\n') || each == '\x7f';
    text += is_control ? std::string_view("\uFFFD") : std::string_view(&each, 1);
  }
  return text;
}

class Families {
 public:
  template <class Number>
  void gauge(const char* name, const char* help, const Labels& labels, Number value) {
    add(name, help, MetricType::Gauge, labels).gauge.value = static_cast<double>(value);
  }

  template <class Number>
  void counter(const char* name, const char* help, const Labels& labels, Number value) {
    add(name, help, MetricType::Counter, labels).counter.value = static_cast<double>(value);
  }

  ClientMetric& add(const char* name, const char* help, MetricType type, Labels labels) {
    const std::string full_name = std::string("gracetree_") + name;
    auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {full_name, help, type, {}});
    for (auto& label : labels) label.value = label_text(label.value);
    ClientMetric& metric = family->metric.emplace_back();
    metric.label = std::move(labels);
    return metric;
  }

  std::vector<prometheus::MetricFamily> take() { return std::move(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

Labels with(Labels labels, std::string name, std::string_view value) {
  labels.push_back({std::move(name), std::string(value)});
  return labels;
}

void add_latency(Families& out, const char* name, const char* help, const Labels& labels,
                 const LatencyBuckets& buckets) {
  auto& histogram = out.add(name, help, MetricType::Histogram, labels).histogram;
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    const double limit = seconds(bucket_limit(bucket));
    const bool last = bucket + 1 == buckets.size();
    histogram.sample_count += buckets[bucket];
    histogram.sample_sum += static_cast<double>(buckets[bucket]) * 0.75 * limit;
    histogram.bucket.push_back(
        {histogram.sample_count, last ? std::numeric_limits<double>::infinity() : limit});
  }
}

void add_holders(Families& out, const Labels& labels, const DomainSample& domain) {
  auto holders = domain.holders();
  std::erase_if(holders, [](const auto& holder) { return holder.held_for.count() == 0; });
  // A scrape with one series twice is refused. The longest holder comes first, and stands for its namesakes.
  std::set<std::pair<std::string, int>> named;
  std::erase_if(holders, [&](const auto& holder) {
    return !named.emplace(label_text(holder.name), holder.thread).second;
  });
  holders.resize(std::min(holders.size(), kNamedHolders));
  for (const auto& holder : holders) {
    out.gauge("section_age_seconds", "How long a slow processor has been in one section; the 32 longest.",
              with(with(labels, "processor", holder.name), "thread", std::to_string(holder.thread)),
              seconds(holder.held_for));
  }
}

void add_domain(Families& out, const DomainSample& domain) {
  const Labels labels{{"domain", domain.name}};
  const Counters& counters = domain.snapshot.counters;
  for (const Mode mode : {Mode::busy, Mode::idle, Mode::offline}) {
    out.gauge("processors", "Registered processors.", with(labels, "mode", to_string(mode)),
              domain.count(mode));
  }
  out.counter("grace_periods_total", "The number of the newest completed grace period.", labels,
              counters.completed.number());
  out.gauge("open_grace_periods", "Grace periods started and not completed.", labels,
            counters.started - counters.completed);
  out.counter("retirements_total", "Accepted retirements.", labels, counters.retirements);
  out.counter("refused_retirements_total", "Retirements refused at the cap.", labels,
              counters.refused_retirements);
  out.counter("refused_expedited_total", "Expedited requests refused.", labels, counters.refused_expedited);
  out.gauge("pending_frees", "Frees accepted and not yet run.", labels, counters.pending_frees);
  out.gauge("pending_callbacks", "Closures, deleters and call_rcu callbacks not yet finished.", labels,
            domain.snapshot.pending_callbacks);
  out.gauge("retired_bytes", "Bytes retired and not yet freed.", labels, counters.retired_bytes);
  out.gauge("pinned_bytes", "The part of the retired bytes that waits only for pins.", labels,
            counters.pinned_bytes);
  out.gauge("retired_limit_bytes", "The cap on retired bytes.", labels, counters.retired_limit);
  out.gauge("heap_used_bytes", "Heap backed by memory, free blocks included.", labels,
            counters.heap_used_bytes);
  out.gauge("heap_limit_bytes", "The heap's capacity.", labels, counters.heap_bytes);
  out.counter("stalls_total", "Stalls reported.", labels, counters.stalls);
  out.counter("nesting_errors_total", "Interrupt miscounts reported.", labels, counters.nesting_errors);
  out.counter("crashes_total", "Processors whose threads died without leaving.", labels, counters.crashes);
  out.gauge("housekeeping_processes", "Processes that run housekeepers; 0 if none has run for 2 s.", labels,
            domain.housekeeping_processes());
  out.gauge("housekeeper_cpu_seconds", "CPU time of the housekeepers.", labels,
            seconds(counters.housekeeper_cpu));
  add_latency(out, "retire_to_free_seconds", "Sampled times from retirement to free; the sum is estimated.",
              labels, counters.latency_buckets);
  add_holders(out, labels, domain);
  if (domain.staleness)
    out.gauge("staleness_seconds", "The replica has every change that was accepted longer ago than this.",
              labels, seconds(*domain.staleness));
}

void add_table(Families& out, const classifier::TableStatus& table) {
  out.gauge("table_rules", "Rules in this host's table.", {}, table.rules);
  out.gauge("table_revision", "Rises with each change of the rules.", {}, table.revision);
  out.gauge("table_used_bytes", "The most heap that the rules and their indexes take.", {}, table.used_bytes);
  out.gauge("table_room_bytes", "What table_used_bytes may rise to.", {}, table.room_bytes);
}

// Rules that share a number share a series. Each table gets an equal part of the series that are left, and
// gives them to its lowest numbers, so that a series does not come and go with the traffic.
void add_tables(Families& out, const std::vector<TableSample>& tables) {
  std::multimap<std::size_t, const TableSample*> by_size;
  for (const TableSample& table : tables) by_size.emplace(table.counts.size(), &table);
  std::size_t series_left = kCountedRules;
  std::size_t tables_left = tables.size();
  for (const auto& [size, table] : by_size) {
    const Labels labels = {{"table", table->info.name}};
    if (table->info.id != classifier::kMainTable) {
      out.gauge("named_table_rules", "Rules in a table other than main.", labels, table->info.rules);
      out.gauge("named_table_revision", "Rises with each change of that table.", labels,
                table->info.revision);
    }
    if (const auto& quota = table->info.quota_bytes) {
      out.gauge("table_quota_bytes", "The largest size that a table may have.", labels, *quota);
      out.gauge("table_size_bytes", "The size of a table that has a quota.", labels, table->info.size_bytes);
    }
    const std::size_t most = series_left / tables_left--;
    std::map<std::uint32_t, classifier::RuleCount> shown;
    std::size_t omitted = 0;
    for (const auto& [key, packets, bytes] : table->counts) {
      if (shown.size() == most && !shown.contains(key.number)) {
        ++omitted;
        continue;
      }
      shown[key.number].packets += packets;
      shown[key.number].bytes += bytes;
    }
    series_left -= shown.size();
    for (const auto& [number, count] : shown) {
      const Labels rule = {labels[0], {"rule", std::to_string(number)}};
      out.counter("rule_packets_total", "Packets that this host has counted for a rule.", rule,
                  count.packets);
      out.counter("rule_bytes_total", "Bytes that this host has counted for a rule.", rule, count.bytes);
    }
    if (size != 0) out.gauge("rule_counters_omitted", "Counters that have no series here.", labels, omitted);
  }
}

void add_member(Families& out, const cluster::NodeStatus& member) {
  out.counter("cluster_refused_requests_total", "Requests of this member's clients that were refused.", {},
              member.refused);
  add_latency(out, "cluster_retire_to_free_seconds",
              "Times from a record's arrival at this agent to its free here; the sum is estimated.", {},
              member.retire_to_free);
  out.gauge("cluster_certificate_left_seconds", "How long this member's certificate is still good for.", {},
            -since(member.certificate_expires).count());
  out.counter("cluster_failed_handshakes_total", "TLS handshakes of this member that failed.", {},
              member.failed_handshakes);
  out.gauge("cluster_segment_removed", "1 if this member's segment has been removed under it.", {},
            member.segment_removed);
  out.gauge("cluster_member_troubled",
            "1 if this member's status names a fault, or something that it waits for.", {},
            !member.detail.empty());
}

void add_cluster(Families& out, const cluster::Status& status) {
  add_member(out, status.local);
  out.gauge("cluster_has_root", "1 if a root answers.", {}, status.root.has_value());
  out.counter("cluster_refused_peers_total",
              "Connections that this member dropped as untrusted or malformed.", {},
              status.local.traffic.refused_peers);
  if (!status.root) return;
  const cluster::Progress& log = status.root->progress;
  for (const auto& [stage, position] :
       {std::pair{"accepted", log.accepted}, {"in_force", log.in_force}, {"freed", log.freed}}) {
    out.gauge("cluster_position", "How far the log has come.", {{"stage", stage}}, number(position));
  }
  out.gauge("cluster_epoch", "Rises with each change of root.", {}, status.epoch);
  out.gauge("cluster_hosts", "Joined incarnations.", {}, status.host_count);
  out.gauge("cluster_silent_hosts", "Those of them that do not answer.", {}, status.silent_count);
  out.gauge("cluster_retired_bytes", "Bytes that wait to be freed on each host.", {}, status.retired_bytes);
  out.gauge("cluster_store_bytes", "The size of the log's database.", {}, status.root->store_bytes);
  out.gauge("cluster_held_seconds", "How long the oldest record that is not in force has waited.", {},
            seconds(status.held_for));
  add_latency(out, "cluster_accept_to_free_seconds",
              "Times from a record's commit to that of its free; the sum is estimated.", {},
              status.latency_buckets);
  for (const auto& [stage, time] : stage_times(status)) {
    out.gauge("cluster_stage_seconds", "The longest that a stage has taken in the last second or two.",
              {{"stage", stage}}, seconds(time));
  }
  if (!status.last_host.empty()) {
    out.gauge("cluster_last_host", "1 for the host that was last in the latest wave.",
              {{"host", status.last_host}}, 1);
  }
  if (const std::int64_t written = status.root->checkpoint_written; written != 0) {
    out.gauge("cluster_checkpoint_age_seconds", "The age of the root's newest checkpoint.", {},
              since(written).count());
  }
  for (const std::string& name : status.silent_coordinators) {
    out.gauge("cluster_silent_coordinator", "1 for each standby that does not answer.",
              {{"coordinator", name}}, 1);
  }
  out.gauge("cluster_log_lost", "Replicas that hold changes which the log has lost.", {},
            status.log_lost.size());
  for (const char* kind : {"breach", "log-lost", "duplicate-host", "replica-failed", "replica-stuck",
                           "handler-failed", "stall", "nesting", "slow-host", "slow-disk", "not-fenced"}) {
    const auto count = status.report_counts.find(kind);
    out.counter("cluster_reports_total", "Reports of this kind that the root has made.", {{"kind", kind}},
                count != status.report_counts.end() ? count->second : 0);
    out.gauge("cluster_recent_reports", "Reports of this kind among those that the root keeps.",
              {{"kind", kind}},
              std::ranges::count(status.reports, std::string_view(kind), &cluster::Report::kind));
  }
  out.gauge("cluster_hosts_behind", "Hosts that are silent, stalled or over 1 s behind.", {},
            status.behind_count);
  for (const auto& host : status.hosts) {
    if (!host.silent && !host.slow) continue;
    const Labels labels{{"host", host.name},
                        {"incarnation", fmt::format("{:016x}", number(host.incarnation))}};
    if (host.silent)
      out.gauge("cluster_silent_host", "1 for each host that does not answer; the first 64.", labels, 1);
    if (host.slow)
      out.gauge("cluster_slow_host", "1 for each host that cannot keep up with the writers.", labels, 1);
  }
}

}  // namespace

std::vector<prometheus::MetricFamily> metrics_of(const Sample& sample) {
  Families out;
  out.gauge("unreadable_targets", "Domains and clusters that could not be read.", {}, sample.failures.size());
  for (const auto& domain : sample.domains) add_domain(out, domain);
  if (sample.cluster) add_cluster(out, *sample.cluster);
  if (const auto& cap = sample.cluster_retired_limit)
    out.gauge("cluster_retired_limit_bytes", "The cap on cluster_retired_bytes.", {}, *cap);
  if (sample.table) add_table(out, *sample.table);
  add_tables(out, sample.tables);
  return out.take();
}

}  // namespace gracetree::observe
