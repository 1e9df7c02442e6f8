// The library's clients in tables.py. Rule N matches only the destination 10.0.0.0 + N.
//
//   probe write HOST       answers each request on standard input with one line
//   probe read HOST SEED   looks up and holds rules of the host's tables, and prints each burst
//   probe dump HOST        prints each table that the host lists
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <thread>

#include "../cases/lib/history/entry.hpp"

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

std::string address(std::uint32_t number) {
  return "10." + json(number >> 16) + '.' + json(number >> 8 & 255) + '.' + json(number & 255);
}

// The action decides the notes, so that a reader can check them.
std::string rest_of_line(std::uint32_t number, std::uint32_t action) {
  const std::string notes = action % 3 == 0 ? " comment \"" + std::string(1 + action % 200, 'c') + '"' : "";
  return json(number) + " dst " + address(number) + " action " + json(action) + notes;
}

// As digest() in tables.py.
std::uint64_t share_of(const Rule& rule) {
  return (rule.action + 1ULL) * (2ULL * rule.key.number + 1) % 1'000'000'007;
}

std::uint64_t digest_of(const RuleClient::Listing& listing) {
  std::uint64_t sum = 0;
  for (const Rule& rule : listing.rules) sum += share_of(rule);
  return sum;
}

std::unique_ptr<RuleClient> connect(const cluster::Config& config, cluster::MemberIndex host,
                                    std::string table) {
  return std::make_unique<RuleClient>(config, host,
                                      cluster::ClientOptions{.timeout = 10s, .wait_for_room = true},
                                      RuleScope{.table = std::move(table)});
}

// A request is `OP TABLE REVISION SELECTOR BYTES`, and then pairs of a number and an action. Action 0
// deletes.
void perform(const cluster::Config& config, cluster::MemberIndex host, std::istringstream request) {
  std::string op, table, selector;
  std::uint64_t revision = 0;
  std::uint32_t bytes = 0;
  request >> op >> table >> revision >> selector >> bytes;
  const bool is_of_tables = op == "create" || op == "delete" || op == "place";
  static std::unique_ptr<RuleClient> kept;  // from one creation to the next, which saves a commit
  auto own = op == "create" && kept ? std::move(kept) : connect(config, host, is_of_tables ? "main" : table);
  RuleClient& client = *own;
  std::vector<RuleEdit> edits;
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 0, action = 0; request >> number >> action;) {
    if (op == "load") {
      lines.push_back(parse_rule_line(rest_of_line(number, action)));
    } else if (action == 0) {
      edits.push_back({.operation = Operation::kErase, .number = number});
    } else {
      edits.push_back(parse_edit(op + ' ' + rest_of_line(number, action) +
                                 (op == "replace" && action % 3 ? " comment \"\"" : "")));
      edits.back().bytes = bytes;
    }
  }
  const auto chosen = selector != "-" ? std::optional(selector) : std::nullopt;
  const ChangeReceipt receipt =
      op == "create"    ? client.create_table(table, {.placed_on = chosen})
      : op == "delete"  ? client.delete_table(table)
      : op == "place"   ? client.set_table(table, {.placed_on = chosen})
      : op == "load"    ? client.load(lines, {.if_revision = revision, .rule_bytes = bytes, .stage = chosen})
      : op == "promote" ? client.promote_rollout(revision)
      : op == "abort"   ? client.abort_rollout(revision)
      : op == "list"    ? client.catch_up()
                        : client.submit(edits, ChangeOptions{.if_revision = revision});
  if (op == "create" && receipt) kept = std::move(own);
  const auto listing =
      op == "list" && receipt ? client.list(Side::kStable) : RuleClient::Listing{receipt.revision, {}};
  Entry("done")("effect", std::array{"applied", "refused", "unknown"}[static_cast<int>(receipt.effect)])(
      "rejection", receipt.rejection)("revision", listing.revision)("sum", digest_of(listing))(
      "reason", receipt.reason);
}

class Reader {
 public:
  Reader(const Domain& domain, const std::string& seed)
      : self_(domain, "reader" + seed), dice_(std::stoull(seed)) {}

  void read(const std::string& name, const Table& table) {
    if (self_.try_lock(50ms) != Status::ok) return;
    const std::uint32_t first = dice_() % 2 ? 1 : 1 + dice_() % 32 * kBurst;
    std::vector<WidePacket> packets;
    for (std::uint32_t number = first; number < first + kBurst; ++number)
      packets.push_back(parse_wide_packet("dst " + address(number)));
    std::array<const Rule*, kBurst> answers{};
    const bool existed = table.exists();
    const std::uint64_t low = table.revision();
    table.lookup_wide(packets, answers);
    const std::uint64_t high = table.revision();
    const bool exists = existed && table.exists();
    const auto are_sound = [&](std::uint64_t& sum) {
      return std::all_of(answers.begin(), answers.end(), [&](const Rule* rule) {
        if (rule == nullptr) return true;
        sum += share_of(*rule);
        RuleLine wanted = parse_rule_line(rest_of_line(rule->key.number, rule->action));
        wanted.version = rule->version;
        return format_rule_line(wanted) == format_rule_line(line_of(*rule));
      });
    };
    std::uint64_t sum = 0, later_sum = 0;
    bool is_sound = are_sound(sum);
    const std::uint64_t moved = count_moves(table.id(), answers);
    std::this_thread::sleep_for(1us * (dice_() % (dice_() % 200 == 0 ? 1'000'000 : 5000)));
    is_sound = is_sound && are_sound(later_sum) && later_sum == sum;
    self_.unlock();
    if (exists || !is_sound)
      Entry("burst")("table", name)("first", first)("low", low)("high", high)("sum", sum)("sound", is_sound)(
          "moved", moved);
  }

  void run(const Domain& domain) {
    for (;; std::this_thread::sleep_for(2ms)) {
      const std::vector<TableInfo> tables = list_tables(domain);
      for (int turn = 0; turn < 20 && !tables.empty(); ++turn) try {
          const std::string& name =
              tables[dice_() % (dice_() % 2 ? tables.size() : std::min<std::size_t>(tables.size(), 64))].name;
          if (const auto table = Table::open(domain, name)) read(name, *table);
        } catch (const NotHeld&) {
        }
    }
  }

 private:
  static constexpr std::uint32_t kBurst = 256;

  // A version of `main`, which has no rollouts, changes its block only if the heap is tidied.
  std::uint64_t count_moves(TableId table, std::span<const Rule* const> answers) {
    std::uint64_t moved = 0;
    for (const Rule* rule : answers) {
      if (rule == nullptr || table != kMainTable) continue;
      const auto [action, block] = std::exchange(last_seen_[rule->key.number], {rule->action, rule});
      moved += action == rule->action && block != rule;
    }
    return moved;
  }

  Processor self_;
  std::mt19937_64 dice_;
  std::map<std::uint32_t, std::pair<std::uint32_t, const Rule*>> last_seen_;
};

void dump(const Domain& domain) {
  Processor self(domain, "dump");
  for (const TableInfo& info : list_tables(domain)) {
    std::uint64_t sum = 0;
    const Guard section(self);
    if (info.is_held)
      Table::open(domain, info.name)->for_each([&](const Rule& rule, Ref) { sum += share_of(rule); });
    Entry("table")("name", info.name)("held", info.is_held)("revision", info.revision)("sum", sum)(
        "staged_on", info.staged_on);
  }
}

int main(int, char** words) try {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const std::string role = words[1];
  const auto host = config.index_of(words[2]);
  for (std::string line; role == "write" && std::getline(std::cin, line);) try {
      perform(config, host, std::istringstream(line));
    } catch (const std::exception& error) {
      Entry("done")("effect", "unknown")("reason", error.what());
    }
  if (role == "write") return 0;
  const Domain domain = Domain::open(config.members.at(host).domain, {.create = false, .log_reports = false});
  role == "dump" ? dump(domain) : Reader(domain, words[3]).run(domain);
} catch (const std::exception& error) {
  std::cerr << "probe: " << error.what() << '\n';
  return 3;
}
