#include <fmt/format.h>
#include <unistd.h>

#include <numeric>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/client/layout_client.hpp"
#include "classifier/cluster/member_domains.hpp"
#include "classifier/in_order.hpp"
#include "classifier/table/timed_section.hpp"
#include "classifier/text/input.hpp"
#include "classifier/text/print_answers.hpp"
#include "host/os/clock.hpp"
#include "service/service.hpp"

namespace gracetree::service {
namespace {

using namespace classifier;
using namespace std::chrono_literals;

constexpr std::size_t kRulesInPiece = 16 * 1024;

// Rules of one number are printed in the order in which they win.
std::string lines_of(const RuleClient::Listing& listing, std::size_t first, std::size_t end, RuleForm form) {
  std::vector<std::size_t> order(end - first);
  std::iota(order.begin(), order.end(), first);
  const auto key_at = [&](std::size_t index) -> const RuleKey& { return listing.rules[index].key; };
  if (!std::ranges::is_sorted(order, precedes, key_at)) std::ranges::sort(order, precedes, key_at);
  std::string text;
  for (const std::size_t index : order) append_rule_line(text, listing.line(index), form);
  return text;
}

std::string lines_of(std::span<const RuleEdit> edits) {
  std::string text;
  for (const RuleEdit& edit : edits) text.append(format_edit(edit)) += '\n';
  return text;
}

PrintedChange printed(WatchedChange change) {
  PrintedChange text{change.revision, change.kind, change.time, std::move(change.author), {}};
  for (const RuleEdit& edit : change.edits) text.edits.push_back(format_edit(edit));
  return text;
}

class LocalService final : public HostService {
 public:
  LocalService(const cluster::Config& config, cluster::MemberIndex host, std::chrono::milliseconds timeout,
               const RuleScope& scope, const std::stop_token& stop)
      : client_(config, host, {.timeout = timeout, .wait_for_room = true, .stop = &stop}, scope),
        timeout_(timeout),
        name_(scope.table),
        config_(config),
        host_(host),
        stop_(stop) {}

  RuleClient& client() override { return client_; }

  void submit(std::span<const RuleEdit> edits, RuleClient::Done done, const ChangeOptions& options) override {
    client_.submit(edits, std::move(done), options);
  }
  ChangeReceipt load(Lines lines, const LoadOptions& options, LoadPreview* preview) override {
    return preview != nullptr ? client_.preview(lines, *preview, options) : client_.load(lines, options);
  }
  ChangeReceipt roll_back(const LoadOptions& options) override { return client_.roll_back(options); }

  Waited wait(cluster::Position position, Hosts hosts) override {
    return wait_for(position, hosts, timeout_);
  }
  Waited wait_for(cluster::Position position, Hosts hosts, std::chrono::milliseconds timeout) override {
    cluster::Client& client = client_.cluster();
    const bool all = !hosts.only_healthy;
    Waited waited{all ? client.wait_in_force(position, timeout)
                      : client.wait_healthy(position, timeout, hosts.allowance)};
    waited.through = client.progress().in_force;
    // Only this position has had its allowance, and the names of those who lack it go with it.
    if (!all && waited.reached && waited.through < position) {
      waited.through = position;
      waited.left_out = client.hosts_behind();
    }
    return waited;
  }
  std::vector<cluster::Holder> holders() override { return client_.cluster().status().holders; }
  std::string remark_on(const RuleEdit& edit) override try {
    return remark_on_edit(client_.table(), edit, timeout_);
  } catch (const std::runtime_error&) {
    return {};  // The edit needs no processor, so it must still be sent.
  }

  std::uint64_t revision() override {
    const ChangeReceipt receipt = client_.catch_up();
    if (receipt.rejection == Rejection::kNoTable) refuse_table(name_);
    if (!receipt) throw cluster::Error("cannot learn the latest revision: " + receipt.reason);
    return receipt.revision;
  }
  RuleClient::Listing listing(std::optional<Side> side) override {
    catch_up(" (--local lists its rules as they are)");
    return side ? client_.list(*side) : client_.list();
  }
  std::uint64_t list(const Write& write, RuleForm form, std::optional<Side> side) override {
    const RuleClient::Listing rules = listing(side);
    write_listing(rules, write, form);
    return rules.revision;
  }
  std::uint64_t diff(Lines lines, const Write& write) override {
    const RuleClient::Difference difference = client_.diff(lines);
    InOrder<std::string> printers(0, write);
    for (std::span left = difference.edits; !left.empty();) {
      const std::span piece = left.first(std::min(kRulesInPiece, left.size()));
      left = left.subspan(piece.size());
      printers.add([piece] { return lines_of(piece); });
    }
    printers.finish();
    return difference.revision;
  }
  std::vector<TableInfo> tables() override {
    catch_up(" (--local lists its tables as they are)");
    std::vector<TableInfo> tables = tables_here();
    return std::ranges::all_of(tables, &TableInfo::is_held) ? tables : client_.tables();
  }
  std::optional<TableInfo> find_table(std::string_view name) override {
    catch_up("");
    try {
      const std::optional<Table> table = Table::open(open_domain_here(), name);
      if (!table || table->id() == kMainTable) return std::nullopt;
      return TableInfo{std::string(name), table->id(), table->revision()};
    } catch (const NotHeld&) {
      // Only the hosts that hold it know its revision.
      const std::vector<TableInfo> all = tables();
      const auto found = std::ranges::find(all, name, &TableInfo::name);
      return found != all.end() ? std::optional(*found) : std::nullopt;
    }
  }

  RuleHistory history_of(std::string_view table) const override {
    return {config_, host_, table, timeout_, stop_};
  }
  void history(const HistoryQuery& query, const std::function<bool(const PastChange&)>& visit) override {
    history_of(name_).changes(query, visit);
  }
  std::uint64_t list_at(std::string_view table, const Moment& moment, const Write& write,
                        RuleForm form) override {
    const RuleClient::Listing rules = history_of(table).list(moment);
    write_listing(rules, write, form);
    return rules.revision;
  }
  std::vector<ClusterEvent> events(std::optional<LogTime> since) override {
    return history_of(name_).events(since);
  }
  ChangeReceipt revert(std::uint64_t revision) override {
    return history_of(name_).revert(revision, client_);
  }

  std::vector<RuleLine> look_up(std::span<const WidePacket> packets) override {
    const Table& table = client_.table();
    std::vector<RuleLine> lines;
    Processor processor(table.domain(), processor_name());
    for (std::array<const Rule*, Table::kMaxBurst> answers; lines.size() < packets.size();) {
      const auto burst =
          packets.subspan(lines.size(), std::min(answers.size(), packets.size() - lines.size()));
      const TimedSection section(processor, timeout_);
      table.lookup_wide(burst, answers);
      for (const Rule* rule : std::span(answers).first(burst.size()))
        lines.push_back(rule != nullptr ? line_of(*rule) : RuleLine{});
    }
    require_table();
    return lines;
  }
  Family families() override {
    Processor processor(client_.table().domain(), processor_name());
    return families_of(client_.table(), processor, timeout_);
  }
  void print_answers(const std::filesystem::path& packets) override {
    Processor processor(client_.table().domain(), processor_name());
    classifier::print_answers(client_.table(), processor, packets, stdout, timeout_);
    require_table();
  }

  OpenWatch open_watch(std::optional<std::uint64_t> after) override {
    const std::uint64_t latest = after && after <= client_.table().revision() ? *after : revision();
    if (after > latest) throw InputError(fmt::format("the table is only at revision {}", latest));
    return watch_after(after.value_or(latest));
  }
  RuleCounts counters() override { return client_.counters(); }

  ChangeReceipt create_table(std::string_view name, const TableSettings& settings) override {
    return client_.create_table(name, settings);
  }
  ChangeReceipt set_table(std::string_view name, const TableSettings& settings) override {
    return client_.set_table(name, settings);
  }
  ChangeReceipt delete_table(std::string_view name) override { return client_.delete_table(name); }

  ChangeReceipt label_host(std::string_view host, const std::vector<std::string>& changes) override {
    return client_.label_host(host, changes);
  }
  ChangeReceipt step_rollout(const RolloutStep& step) override {
    if (step.kind == RolloutStep::Kind::kWiden) return client_.widen_rollout(step.selector, step.if_revision);
    return step.kind == RolloutStep::Kind::kPromote ? client_.promote_rollout(step.if_revision)
                                                    : client_.abort_rollout(step.if_revision);
  }
  RolloutStatus rollout_status() override { return client_.rollout_status(); }
  SetService& sets() override { return *sets_; }

 private:
  static std::string processor_name() { return fmt::format("rules-command/{}", getpid()); }

  void require_table() const {
    if (client_.table().exists()) return;
    refuse_placed_table(client_.table().domain(), name_);
    refuse_table(name_);
  }

  OpenWatch watch_after(std::uint64_t revision) {
    if (revision != 0) try {
        std::unique_ptr<RuleWatch> changes = client_.watch(revision - 1);
        std::optional<WatchedChange> last = changes->next(0ms);
        while (!last && changes->is_reading_history() && !stop_.stop_requested()) last = changes->next(10ms);
        if (last) return {std::move(changes), revision, last->time};
      } catch (const WatchEnded&) {  // NOLINT(bugprone-empty-catch): the next change may still be there
      }
    return {client_.watch(revision), revision};
  }

  // Unlike RuleClient::catch_up(), an empty record is taken by a full log.
  void catch_up(std::string_view advice) {
    if (const ChangeReceipt receipt = RuleClient::interpret(client_.cluster().submit({})); !receipt)
      throw cluster::Error(
          fmt::format("cannot learn whether this host has every change{}: {}", advice, receipt.reason));
  }

  RuleClient client_;
  const std::chrono::milliseconds timeout_;
  const std::string name_;
  const cluster::Config config_;
  const cluster::MemberIndex host_;
  const std::stop_token stop_;
  const std::unique_ptr<SetService> sets_ = sets_of_host(client_, history_of(kMainTableName));
};

}  // namespace

std::unique_ptr<HostService> connect_to_host(const cluster::Config& config, cluster::MemberIndex host,
                                             std::chrono::milliseconds timeout, const RuleScope& scope,
                                             const std::stop_token& stop) {
  return std::make_unique<LocalService>(config, host, timeout, scope, stop);
}

Domain HostService::open_domain_here() {
  return Domain::open(table().domain().name(), {.create = false, .housekeeping = false});
}

std::vector<TableInfo> HostService::tables_here() { return list_tables(open_domain_here()); }

void OpenWatch::follow(const Service::Watcher& watcher,
                       const std::function<std::chrono::microseconds()>& pause) const {
  constexpr std::size_t kEditsAtOnce = 256;
  const auto await_change = [&] {
    const auto deadline = std::chrono::steady_clock::now() + 200ms;
    for (;; host::sleep_for(std::max(5000us, pause ? pause() : 0us))) {
      std::optional<WatchedChange> change = changes->next(0ms);
      if (change || std::chrono::steady_clock::now() >= deadline) return change;
    }
  };
  std::uint64_t through = after;
  for (std::vector<PrintedChange> ready; watcher(through, ready);) try {
      ready.clear();
      for (std::size_t edits = 0; edits < kEditsAtOnce; edits += 1 + ready.back().edits.size()) {
        std::optional<WatchedChange> change = ready.empty() ? await_change() : changes->next(0ms);
        if (!change) break;
        through = ready.emplace_back(printed(*std::move(change))).revision;
      }
    } catch (const cluster::Error&) {
      if (!ready.empty()) watcher(through, ready);
      throw;
    }
}

std::uint64_t memory_to_write(const RuleClient::Listing& listing) {
  constexpr std::uint64_t kBytesOfPlainLine = 100;
  constexpr std::uint64_t kMostPiecesAtOnce = 32;
  const std::uint64_t rules = std::max<std::uint64_t>(listing.rules.size(), 1);
  std::uint64_t details = listing.details.size() * sizeof(Details);
  for (const Details& each : listing.details) details += each ? each->size() : 0;
  return rules * sizeof(Rule) + details +
         std::min(rules, kMostPiecesAtOnce * kRulesInPiece) * (kBytesOfPlainLine + details / rules);
}

void write_listing(const RuleClient::Listing& listing, const Service::Write& write, RuleForm form) {
  const std::vector<Rule>& rules = listing.rules;
  write(fmt::format("{}\n", kListBegins));
  // A list in columns is the same for the same rules, so that backups can be compared.
  if (form == RuleForm::kWords) write(fmt::format("# revision {}\n", listing.revision));
  InOrder<std::string> printers(0, write);
  for (std::size_t first = 0, end = 0; first < rules.size(); first = end) {
    end = std::min(first + kRulesInPiece, rules.size());
    while (end < rules.size() && rules[end].key.number == rules[end - 1].key.number) ++end;
    printers.add([&listing, first, end, form] { return lines_of(listing, first, end, form); });
  }
  printers.finish();
  write(fmt::format("{}\n", kListEnds));
}

}  // namespace gracetree::service
