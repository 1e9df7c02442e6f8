// Hosts that are away, with the shipped agents and readers that check their answers.
#include <gmock/gmock.h>

#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/commands.hpp"
#include "gracetree/classifier/cluster.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cluster {
namespace {

using classifier::Rule;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::uint32_t kRules = 250;

std::string source_of(std::uint32_t number) { return "10.0.0." + std::to_string(number); }

Domain domain_of(const Config& config, const std::string& host) {
  return Domain::open(config.members[config.index_of(host)].domain, {.create = false, .housekeeping = false});
}

/// Looks every rule up in each section. No rule may be missing or change while it is held, and the revision
/// may not go back.
class CheckingReader {
 public:
  explicit CheckingReader(const Domain& domain)
      : thread_([this, domain](const std::stop_token& stop) { read(domain, stop); }) {}

  std::atomic<bool> stalls{false};
  std::atomic<bool> is_stalled{false};
  std::atomic<std::uint64_t> revision{0};

 private:
  void read(const Domain& domain, const std::stop_token& stop) {
    const auto table = classifier::Table::open(domain).value();
    Processor processor(domain, "checking-reader");
    std::vector<classifier::Packet> packets;
    for (std::uint32_t number = 1; number <= kRules; ++number)
      packets.push_back(classifier::parse_packet(source_of(number) + " 192.0.2.1 5000 80 6"));
    std::vector<const Rule*> answers(kRules);
    std::vector<Rule> copies(kRules);
    while (!stop.stop_requested()) {
      const Guard section(processor);
      const std::uint64_t seen = table.revision();
      ASSERT_GE(seen, revision.exchange(seen));
      table.lookup(packets, answers);
      for (std::uint32_t i = 0; i < kRules; ++i) {
        ASSERT_TRUE(answers[i] != nullptr && answers[i]->key.number == i + 1) << "at revision " << seen;
        copies[i] = *answers[i];
      }
      do std::this_thread::sleep_for(2ms);
      while ((is_stalled = stalls.load()) && !stop.stop_requested());
      for (std::uint32_t i = 0; i < kRules; ++i) ASSERT_EQ(*answers[i], copies[i]) << "reused under a reader";
    }
  }

  std::jthread thread_;
};

class HostsAway : public Commands {
 protected:
  void start(int hosts, const std::string& reclaim) {
    ASSERT_THAT(run({"up", "--hosts", std::to_string(hosts), "--heap", "64MiB", "--max-processors", "16",
                     "--reclaim", reclaim}),
                HasSubstr("are up"));
    config_ = Config::load(file_);
    EXPECT_EQ(run({"settings", "set", "retired_limit_bytes", "1MiB"}), "retired_limit_bytes = 1048576\n");
    run({"settings", "set", "checkpoint_bytes", "50000"});
    ASSERT_THAT(load("--wait"), HasSubstr("in force"));
    client_.emplace(config_, config_.index_of("host0"), ClientOptions{.timeout = 60s, .wait_for_room = true});
    for (int host = 0; host < hosts; ++host)
      readers_.emplace_back(domain_of(config_, "host" + std::to_string(host)));
  }

  /// No two policies are alike, since a host needs nobody for a file that it still has.
  std::string load(const std::string& wait) {
    const fs::path path = folder_.path() / "policy";
    std::ofstream file(path);
    for (std::uint32_t number = 1; number <= kRules; ++number)
      file << "src " << source_of(number) << " action " << loads_ << '\n';
    ++loads_;
    file.close();
    return run({"rules", "load", path, wait, "--host", "host0", "--timeout", "60"});
  }

  /// Each time retires 16,000 bytes.
  static classifier::ChangeReceipt replace_all(classifier::RuleClient& client, std::uint32_t times) {
    classifier::ChangeReceipt receipt;
    for (std::uint32_t time = 0; time < times; ++time) {
      std::vector<classifier::RuleEdit> edits;
      for (std::uint32_t number = 1; number <= kRules; ++number)
        edits.push_back({.number = number, .action = time});
      if (!(receipt = client.submit(edits))) break;
    }
    return receipt;
  }

  fs::path folder_of(const std::string& name) const { return config_.directory_of(config_.index_of(name)); }

  bool any_member_has(const std::string& file) const {
    return std::ranges::any_of(config_.members, [&](const Member& member) {
      return fs::exists(folder_of(member.name) / "files" / file);
    });
  }

  /// An agent's log is written by a thread of its own.
  void expect_in_log(const std::string& name, const std::string& words) const {
    std::string log;
    EXPECT_TRUE(eventually([&] {
      return (log = read_file(folder_of(name) / "agent.log")).find(words) != std::string::npos;
    })) << log;
  }

  void stall(int host) {
    readers_[host].stalls = true;
    ASSERT_TRUE(eventually([&] { return readers_[host].is_stalled.load(); }));
  }

  Config config_;
  int loads_ = 0;
  std::optional<classifier::RuleClient> client_;
  std::deque<CheckingReader> readers_;
};

TEST_F(HostsAway, WritersGoOnPastADeadAPausedAndAStalledHostWhichThenCatchUpUnderTheirReaders) {
  ASSERT_NO_FATAL_FAILURE(start(7, "host"));
  const Staleness staleness(domain_of(config_, "host5"));
  ASSERT_TRUE(eventually([&] { return staleness.get().value_or(1h) < 1s; }));
  signal("host4", SIGKILL);
  signal("host5", SIGSTOP);
  stall(6);
  const auto struck = std::chrono::steady_clock::now();
  const classifier::ChangeReceipt first = replace_all(*client_, 1);
  Words missed_file;
  for (int round = 0; round < 3; ++round) {
    const classifier::ChangeReceipt receipt = replace_all(*client_, 150);
    ASSERT_TRUE(receipt) << receipt.reason;
    EXPECT_THAT(load("--wait-healthy"), HasSubstr("host4, host5, host6\n"));
    if (round != 1) continue;
    // A host keeps just the last file that was loaded.
    ASSERT_TRUE(
        eventually([&] { return (missed_file = list_directory(folder_of("host0") / "files")).size() == 1; }));
  }
  EXPECT_THAT(run({"rules", "rollback", "--host", "host0", "--timeout", "60"}), HasSubstr("accepted"));
  // With that file gone, only a checkpoint leads past its load. The log must grow to be trimmed.
  ASSERT_TRUE(eventually([&] { return replace_all(*client_, 10) && !any_member_has(missed_file.front()); }));
  const classifier::ChangeReceipt last = replace_all(*client_, 150);
  Client& cluster = client_->cluster();
  EXPECT_TRUE(cluster.wait_healthy(last.position, 60s));
  EXPECT_FALSE(cluster.wait_in_force(first.position, 100ms));
  EXPECT_LT(readers_[6].revision, first.revision);
  EXPECT_NEAR(classifier::Table::open(domain_of(config_, "host6")).value().revision() - first.revision, 64, 1)
      << "it applies what fits under its cap, and no more";
  const auto away_for = std::chrono::steady_clock::now() - struck;
  EXPECT_GT(staleness.get().value(), away_for - 100ms);
  const auto status = nlohmann::json::parse(run({"status", "--json", "--host", "host0"})).at("cluster");
  EXPECT_THAT(status.at("behind").get<Words>(), testing::IsSupersetOf({"host4", "host5", "host6"}));
  EXPECT_GT(status.at("healthy_through").get<Position>(), first.position);

  signal("host5", SIGCONT);
  readers_[6].stalls = false;
  EXPECT_THAT(run({"up"}), HasSubstr("are up"));
  EXPECT_TRUE(cluster.wait_in_force(last.position, 60s));
  EXPECT_TRUE(eventually([&] { return cluster.hosts_behind().empty(); }));
  for (const CheckingReader& reader : readers_)
    EXPECT_TRUE(eventually([&] { return reader.revision == last.revision; }));
  for (const std::string host : {"host4", "host5", "host6"}) {
    EXPECT_EQ(rules({"--host", host}), rules({"--host", "host0"}));
    expect_in_log(host, "moving its readers");
  }
  EXPECT_TRUE(eventually([&] { return staleness.get() < 1s; }));
}

TEST_F(HostsAway, AtTheCapARefusalNamesTheHolderAndEachWayOutWorks) {
  ASSERT_NO_FATAL_FAILURE(start(3, "cluster"));
  signal("host2", SIGKILL);
  classifier::RuleClient impatient(config_, config_.index_of("host0"));
  const auto fill_cap = [&] {
    EXPECT_EQ(replace_all(impatient, 100).outcome, Outcome::kRetiredLimit);
    while (impatient.submit({.number = 1, .action = 1})) continue;
  };
  fill_cap();
  ASSERT_TRUE(eventually([&] { return !client_->cluster().hosts_behind().empty(); }));
  EXPECT_THAT(client_->cluster().hosts_behind(), ElementsAre("host2"));
  const std::string refusal = run({"rules", "replace", "1", "--action", "2", "--timeout", "2"});
  EXPECT_THAT(refusal, testing::AllOf(StartsWith("exit 1"), HasSubstr("host2"), HasSubstr("--emergency"),
                                      HasSubstr("reclaim host")));
  EXPECT_THAT(run({"rules", "replace", "1", "--action", "2", "--emergency"}), HasSubstr("accepted"));
  EXPECT_THAT(load("--wait-healthy"), HasSubstr("on the healthy hosts"));
  EXPECT_THAT(run({"rules", "rollback"}), HasSubstr("accepted"));

  EXPECT_EQ(run({"settings", "set", "reclaim", "host", "--host", "coordinator1"}), "reclaim = host\n");
  EXPECT_TRUE(replace_all(*client_, 200));
  run({"settings", "set", "reclaim", "cluster"});
  fill_cap();
}

TEST_F(HostsAway, ASettingOutlastsARestartAndABadOneIsRefused) {
  run({"up", "--heap", "64MiB"});
  EXPECT_EQ(run({"settings", "get", "reclaim"}), "cluster\n");
  run({"settings", "set", "max_waves", "3"});
  const auto refusal = [&](const char* key, const char* value) {
    return run({"settings", "set", key, value});
  };
  EXPECT_THAT(refusal("reclaim", "hosts"), HasSubstr("must be \"cluster\" or \"host\""));
  EXPECT_THAT(refusal("fanout", "1"), HasSubstr("fanout must be from 2"));
  EXPECT_THAT(refusal("max_waves", "4294967296"), HasSubstr("whole number"));
  EXPECT_THAT(refusal("log_limit_bytes", "8MiB"), HasSubstr("at most half of log_limit_bytes"));
  EXPECT_THAT(refusal("retired_limit_bytes", "1GB"), HasSubstr("a quarter of heap_bytes"));
  EXPECT_THAT(refusal("heap_bytes", "1GB"), HasSubstr("stays in each member's cluster file"));
  EXPECT_THAT(refusal("fanuot", "4"), HasSubstr("is not a setting"));
  run({"down"});
  run({"up"});
  EXPECT_THAT(run({"settings", "get"}), HasSubstr("max_waves = 3\n"));
  config_ = Config::load(file_);
  expect_in_log(config_.members[1].name, "the cluster's max_waves is 3");
}

}  // namespace
}  // namespace gracetree::cluster
