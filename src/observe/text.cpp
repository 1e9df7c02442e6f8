#include "observe/text.hpp"

#include <fmt/format.h>

#include <array>
#include <map>
#include <regex>
#include <set>

#include "observe/advice.hpp"
#include "observe/latency.hpp"

namespace gracetree::observe {
namespace {

// Longer lists are cut to this. The JSON form has them whole.
constexpr std::size_t kListedItems = 10;

std::string time_text(std::chrono::nanoseconds time) {
  const double length = seconds(time);
  if (length >= 0.9995) return fmt::format("{:.1f} s", length);
  if (length >= 0.9995e-3) return fmt::format("{:.3g} ms", length * 1e3);
  return fmt::format("{:.3g} us", length * 1e6);
}

class Page {
 public:
  template <class... Values>
  void line(fmt::format_string<Values...> format, Values&&... values) {
    text_ += fmt::format(format, std::forward<Values>(values)...) + '\n';
  }

  void field(std::string_view label, std::string_view value) { line("  {:<15} {}", label, value); }

  void list(std::string_view label, const std::vector<std::string>& items) {
    if (items.empty()) field(label, "none");
    for (std::size_t i = 0; i < std::min(items.size(), kListedItems); ++i)
      field(i == 0 ? label : "", items[i]);
    if (items.size() > kListedItems) field("", fmt::format("and {} more", items.size() - kListedItems));
  }

  std::string take() { return std::move(text_); }

 private:
  std::string text_;
};

std::string rate_text(std::uint64_t now, std::uint64_t before, double interval) {
  return now < before ? "" : fmt::format(" ({:.0f} a second)", static_cast<double>(now - before) / interval);
}

std::string latency_text(const LatencyBuckets& buckets) {
  if (!quantile(buckets, 1)) return "no samples";
  const auto at = [&](double fraction) { return time_text(*quantile(buckets, fraction)); };
  return fmt::format("p50 < {}, p99 < {}, max < {}", at(0.5), at(0.99), at(1));
}

std::vector<std::string> holder_lines(const DomainSample& domain) {
  std::vector<std::string> lines;
  for (const auto& holder : domain.holders()) {
    std::string line =
        fmt::format("{} (process {}, thread {})", printable(holder.name), holder.process, holder.thread);
    if (holder.held_for.count() > 0) {
      line += fmt::format(" for {}, {}", time_text(holder.held_for), to_string(holder.state));
    }
    if (holder.interrupt_depth > 0) line += fmt::format(", interrupt depth {}", holder.interrupt_depth);
    lines.push_back(std::move(line));
  }
  if (domain.snapshot.counters.pinned_bytes != 0) lines.emplace_back("pins, as shown below");
  return lines;
}

std::vector<std::string> pin_lines(const Snapshot& snapshot) {
  std::vector<std::string> lines;
  for (const PinInfo& pin : snapshot.old_pins) {
    lines.push_back(fmt::format("process {} for {}, on a block of {}; taken by {}", pin.process,
                                time_text(pin.held_for), size_text(pin.bytes),
                                pin.taker.empty() ? "a processor that is gone" : printable(pin.taker)));
  }
  return lines;
}

std::vector<std::string> tree_lines(const Snapshot& snapshot) {
  std::vector<std::string> lines;
  for (const auto& node : snapshot.nodes) {
    const std::string indent(2 * std::size_t{snapshot.nodes.front().height - node.height}, ' ');
    const std::string what =
        node.height == 1 ? fmt::format("leaf {}: {} seats taken", node.index, node.occupied_seats)
                         : fmt::format("node {}.{}: {} children", node.height, node.index, node.children);
    lines.push_back(fmt::format("{}{}, passed {}", indent, what, node.passed.number()));
  }
  return lines;
}

void add_domain(Page& page, const DomainSample& domain, const Counters* before, double interval) {
  const Snapshot& snapshot = domain.snapshot;
  const Counters& now = snapshot.counters;
  page.line("domain {}", printable(domain.name));
  page.field("processors",
             fmt::format("{} busy, {} idle, {} offline (limit {})", domain.count(Mode::busy),
                         domain.count(Mode::idle), domain.count(Mode::offline), snapshot.max_processors));
  page.field(
      "grace periods",
      fmt::format("{} open, completed {}{}", now.started - now.completed, now.completed.number(),
                  before ? rate_text(now.completed.number(), before->completed.number(), interval) : ""));
  page.list("held by", holder_lines(domain));
  page.field("retirements",
             fmt::format("{}{}, {} refused", now.retirements,
                         before ? rate_text(now.retirements, before->retirements, interval) : "",
                         now.refused_retirements));
  page.field("retired", fmt::format("{} of {}, in {} pending frees", size_text(now.retired_bytes),
                                    size_text(now.retired_limit), now.pending_frees));
  if (snapshot.pins != 0 || now.pinned_bytes != 0)
    page.field("pins", fmt::format("{}, which hold {} of the retired bytes", snapshot.pins,
                                   size_text(now.pinned_bytes)));
  if (!snapshot.old_pins.empty()) page.list("old pins", pin_lines(snapshot));
  if (snapshot.pending_callbacks != 0)
    page.field("callbacks", fmt::format("{} pending", snapshot.pending_callbacks));
  page.field("retire to free", latency_text(before ? difference(now.latency_buckets, before->latency_buckets)
                                                   : now.latency_buckets));
  page.field(
      "heap",
      fmt::format("{} of {}{}", size_text(now.heap_used_bytes), size_text(now.heap_bytes),
                  domain.heap ? ", " + size_text(domain.heap->fragmented_bytes) + " of it fragmented" : ""));
  page.field("reports",
             fmt::format("{} stall, {} nesting, {} crash", now.stalls, now.nesting_errors, now.crashes));
  page.field("housekeeping",
             domain.housekeeping_processes() > 0
                 ? fmt::format("in {} process(es), {} of CPU so far", snapshot.processes.size(),
                               time_text(now.housekeeper_cpu))
                 : fmt::format(
                       "none{}: nobody will name a stall; start `gracetree watch`",
                       snapshot.processes.empty() ? "" : " for " + time_text(snapshot.housekeeping_overdue)));
  page.list("tree", tree_lines(snapshot));
}

std::string member_text(const cluster::NodeStatus& member) {
  return printable(
      fmt::format("{}, {}{}{}", member.name, member.state, member.detail.empty() ? "" : ": ", member.detail));
}

std::vector<std::string> holder_lines(const cluster::Status& status) {
  std::vector<std::string> lines;
  for (const auto& holder : status.holders) {
    const auto shown = std::span(holder.processors).first(std::min(holder.processors.size(), kListedItems));
    const std::string age =
        status.held_for.count() > 0 ? fmt::format(" for {}", time_text(status.held_for)) : "";
    lines.push_back(printable(fmt::format("{}{}{}{}{}", holder.host, holder.silent ? " (silent)" : "",
                                          shown.empty() ? "" : ": ", fmt::join(shown, ", "), age)));
  }
  return lines;
}

// Depth first, and at each level the branches with a holder first, so that a cut list still leads to it.
std::vector<std::string> tree_lines(const cluster::Status& status) {
  struct Branch {
    std::vector<std::string> lines;
    bool holds = false;
  };
  std::multimap<std::string, const cluster::HostStatus*> unlisted;
  for (const auto& host : status.hosts) unlisted.emplace(host.parent, &host);
  const auto below = [&](const auto& self, const std::string& parent, const std::string& indent) -> Branch {
    // Taken out, since two incarnations may share a name and one may be under the other.
    std::vector<const cluster::HostStatus*> children;
    for (auto [each, end] = unlisted.equal_range(parent); each != end; each = unlisted.erase(each))
      children.push_back(each->second);
    Branch whole;
    for (const auto* host : children) {
      Branch branch = self(self, host->name, indent + "  ");
      const bool holds = std::ranges::count(status.holders, host->name, &cluster::Holder::host) > 0;
      branch.lines.insert(
          branch.lines.begin(),
          fmt::format("{}{}{}, passed {}{}", indent, printable(host->name),
                      branch.lines.empty() ? "" : fmt::format(": {} below", branch.lines.size()),
                      number(host->passed), host->silent ? ", silent" : ""));
      whole.lines.insert(holds || branch.holds ? whole.lines.begin() : whole.lines.end(),
                         branch.lines.begin(), branch.lines.end());
      whole.holds = whole.holds || holds || branch.holds;
    }
    return whole;
  };
  return below(below, "", "").lines;
}

void add_member(Page& page, const Sample& sample, const cluster::NodeStatus& member) {
  page.field("seen from", member_text(member));
  if (member.segment_removed)
    page.field("segment", "removed, so new readers cannot find it; restart the agent and the readers");
  if (const auto& table = sample.table) {
    page.field("rules", fmt::format("{} at revision {}, in {} of {}", table->rules, table->revision,
                                    size_text(table->used_bytes), size_text(table->room_bytes)));
  }
  if (!sample.tables_in_rollout.empty()) page.list("in a rollout", sample.tables_in_rollout);
  page.field("its writers", fmt::format("{} refused; retire to free {}", member.refused,
                                        latency_text(member.retire_to_free)));
  const auto days = std::chrono::floor<std::chrono::days>(-since(member.certificate_expires)).count();
  page.field("certificate",
             fmt::format("{}, {} failed handshakes", days < 0 ? "expired" : fmt::format("{} days left", days),
                         member.failed_handshakes));
}

// A host is silent only if none of its incarnations answers.
std::string host_count_text(const std::vector<cluster::HostStatus>& incarnations) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> answering;
  for (const auto& each : incarnations) {
    hosts.insert(each.name);
    if (!each.silent) answering.insert(each.name);
  }
  const std::size_t earlier = incarnations.size() - hosts.size();
  return fmt::format(
      "{} joined, {} silent{}", hosts.size(), hosts.size() - answering.size(),
      earlier == 0 ? "" : fmt::format(", and {} earlier incarnation{}", earlier, earlier == 1 ? "" : "s"));
}

void add_advice(Page& page, const Sample& sample) {
  std::vector<std::string> advice = advice_for(sample);
  for (std::string& sentence : advice) sentence = printable(sentence);
  if (!advice.empty()) page.list("to do", advice);
}

std::string history_text(const cluster::NodeStatus& coordinator) {
  const auto seconds = static_cast<std::int64_t>(coordinator.history_since_ms / 1000);
  const std::string extent = seconds == 0 ? "none yet"
                                          : fmt::format("the last {} s, in {}", since(seconds).count(),
                                                        size_text(coordinator.history_bytes));
  return coordinator.history_problem.empty() ? extent
                                             : printable(extent + "; " + coordinator.history_problem);
}

void add_stages(Page& page, const cluster::Status& status) {
  std::vector<std::string> stages;
  for (const auto& [stage, time] : stage_times(status))
    stages.push_back(fmt::format("{} {}", stage, time_text(time)));
  page.field("slowest lately", fmt::format("{}", fmt::join(stages, ", ")));
  if (!status.last_host.empty()) page.field("last host", printable(status.last_host));
}

void add_cluster(Page& page, const Sample& sample, const cluster::Status* before, double interval) {
  const cluster::Status& status = *sample.cluster;
  page.line("cluster");
  add_member(page, sample, status.local);
  if (!status.root) {
    page.field("root", "none answers, so writers are refused");
    for (const auto& coordinator : sample.coordinators)
      page.field("coordinator", coordinator.state.empty() ? printable(coordinator.name) + " does not answer"
                                                          : member_text(coordinator));
    return;
  }
  const cluster::Progress& log = status.root->progress;
  page.field("root", fmt::format("{}, epoch {}", printable(status.root->name), status.epoch));
  if (!status.root->detail.empty() && status.root->name != status.local.name && status.log_lost.empty())
    page.field("", printable(status.root->detail));
  for (const std::string& name : status.silent_coordinators)
    page.field("standby", printable(name) + " does not answer");
  std::vector<std::string> last_copies;
  for (const auto& copy : status.log_lost) {
    last_copies.push_back(fmt::format("{}{} has changes that the log lacks, so writers are refused",
                                      printable(copy.name),
                                      copy.incarnation == cluster::Incarnation{}
                                          ? ""
                                          : fmt::format(" (incarnation {:016x})", number(copy.incarnation))));
  }
  if (!last_copies.empty()) page.list("log-lost", last_copies);
  std::vector<std::string> silent;
  for (const auto& host : status.hosts) {
    if (host.silent)
      silent.push_back(
          fmt::format("{} (incarnation {:016x})", printable(host.name), number(host.incarnation)));
  }
  page.field("hosts", host_count_text(status.hosts));
  if (!silent.empty()) page.list("silent", silent);
  std::vector<std::string> behind;
  for (const auto& host : status.hosts) {
    if (!host.silent && (host.behind || host.slow))
      behind.push_back(printable(host.name) + (host.slow ? " (slow)" : ""));
  }
  if (!behind.empty()) page.list("behind", behind);
  if (const auto& counts = sample.cluster_processors) {
    page.field("processors", fmt::format("{} busy, {} idle, {} offline, on {} of the hosts", counts->busy,
                                         counts->idle, counts->offline, counts->hosts));
  }
  const bool has_rate = before != nullptr && before->root;
  page.field("log", fmt::format("accepted {}{}, in force {}, freed {}", number(log.accepted),
                                has_rate ? rate_text(number(log.accepted),
                                                     number(before->root->progress.accepted), interval)
                                         : "",
                                number(log.in_force), number(log.freed)));
  page.list("held by", holder_lines(status));
  page.field("retired", size_text(status.retired_bytes) + " a host");
  page.field("accept to free", latency_text(has_rate && before->epoch == status.epoch
                                                ? difference(status.latency_buckets, before->latency_buckets)
                                                : status.latency_buckets));
  add_stages(page, status);
  const std::int64_t written = status.root->checkpoint_written;
  page.field("log store", fmt::format("{}, {}", size_text(status.root->store_bytes),
                                      written == 0 ? "no checkpoint"
                                                   : fmt::format("the newest checkpoint is {} s old",
                                                                 since(written).count())));
  page.field("history", history_text(*status.root));
  std::vector<std::string> newest_first;
  for (auto report = status.reports.rbegin(); report != status.reports.rend(); ++report) {
    // The detail of a host's own report is its whole log line.
    const std::string subject =
        report->detail.starts_with(report->kind) ? "" : fmt::format("{} {}: ", report->kind, report->name);
    const std::string place = report->host == report->name ? "" : fmt::format("{}: ", report->host);
    newest_first.push_back(printable(fmt::format("{}{}{}", place, subject, report->detail)));
  }
  page.list("past reports", newest_first);
  page.list("tree", tree_lines(status));
}

const Counters* counters_in(const Sample* sample, const std::string& name) {
  if (sample == nullptr) return nullptr;
  const auto found = std::ranges::find(sample->domains, name, &DomainSample::name);
  return found == sample->domains.end() ? nullptr : &found->snapshot.counters;
}

}  // namespace

std::string printable(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  static const std::regex escaped_mark(R"(\\")");
  return std::regex_replace(quoted.substr(1, quoted.size() - 2), escaped_mark, "\"");
}

std::string size_text(std::uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  constexpr std::array kUnits{"KiB", "MiB", "GiB", "TiB"};
  auto size = static_cast<double>(bytes) / 1024;
  std::size_t unit = 0;
  for (; size >= 1024 && unit + 1 < kUnits.size(); ++unit) size /= 1024;
  return fmt::format("{:.1f} {}", size, kUnits[unit]);
}

std::string readable_text(const Sample& sample, const Sample* earlier) {
  Page page;
  const double interval = earlier ? seconds(sample.taken - earlier->taken) : 0;
  if (sample.cluster) {
    add_cluster(page, sample, earlier && earlier->cluster ? &*earlier->cluster : nullptr, interval);
    add_advice(page, sample);
  }
  for (const auto& domain : sample.domains)
    add_domain(page, domain, counters_in(earlier, domain.name), interval);
  for (const auto& failure : sample.failures) {
    page.line("cannot read {}: {}", printable(failure.target), printable(failure.cause));
  }
  std::string text = page.take();
  return text.empty() ? "No domain is in use and no cluster runs on this machine.\n" : text;
}

std::string readable_text(std::span<const SegmentInfo> segments) {
  if (segments.empty()) return "No segments.\n";
  Page page;
  page.line("{:<10} {:>10}  {}", "STATE", "MEMORY", "DOMAIN");
  for (const auto& segment : segments) {
    page.line("{:<10} {:>10}  {}", segment.in_use ? "in use" : "abandoned", size_text(segment.resident_bytes),
              printable(segment.name));
  }
  return page.take();
}

}  // namespace gracetree::observe
