// write HOST RATE INDEX WRITERS SEED REST_US: replaces rules until SIGTERM, and records each change's
// times. burst HOST COUNT RULES: submits that many replacements to the table `bulk` at once, and prints how
// many were applied.
//
// Arrivals are Poisson, and do not wait for earlier changes. Tables and rules are drawn by Zipf's law. Each
// rule has one writer, so that its versions rise. A writer that is early sleeps for at least REST_US, or with
// 0 spins.
#include <sys/prctl.h>

#include <cmath>
#include <csignal>
#include <gracetree/classifier.hpp>
#include <iostream>
#include <latch>
#include <random>
#include <thread>

#include "records.hpp"

namespace gracetree::day {
namespace {

using namespace classifier;
using namespace std::chrono_literals;

volatile std::sig_atomic_t stopping = 0;

std::unique_ptr<RuleClient> connect(unsigned host, const std::string& table) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  return std::make_unique<RuleClient>(config, config.index_of(host_name(host)), cluster::ClientOptions{},
                                      RuleScope{.table = table});
}

RuleEdit edit_of(std::uint32_t number, std::uint32_t version) {
  return {.number = number, .action = seal(number, version), .version = version};
}

// Their names last only until they catch up, so they are taken at once. Release 0.7.0 has none.
void note_stragglers(const auto& client, Change& change) {
  if constexpr (requires { client.stragglers(); }) {
    std::size_t noted = 0;
    for (const std::string& name : client.stragglers()) {
      if (name.starts_with("host") && noted < change.stragglers.size())
        change.stragglers[noted++] = static_cast<std::uint16_t>(std::stoul(name.substr(4)) + 1);
    }
  }
}

class Writer {
 public:
  Writer(const Shape& shape, unsigned host)
      : shape_(shape),
        in_force_(shape.versions_in_force()),
        changes_(shape.log<Change>("changes", host)),
        namings_(shape.log<Naming>("namings", host)) {
    for (unsigned table = 0; table < shape.tables; ++table)
      clients_.push_back(connect(host, table_name(table)));
    asker_ = std::jthread([this](const std::stop_token& stop) { ask_who_is_behind(stop); });
  }

  void submit(Time due, unsigned table, std::uint32_t number) {
    Change& change =
        changes_.add({due, now(), 0, 0, 0, 0, static_cast<std::uint16_t>(table), false, false, {}});
    const RuleEdit edit = edit_of(number, ++version_);
    ++unfinished_;
    clients_[table]->submit({&edit, 1},
                            [this, &change, number, version = version_](const ChangeReceipt& receipt) {
                              change.verdict = now();
                              change.applied = static_cast<bool>(receipt);
                              change.revision = receipt.revision;
                              if (receipt) await(change, receipt.position, number, version);
                              if (!receipt && !has_failed_.exchange(true))
                                std::cerr << "the first failure: " << receipt.reason << '\n';
                              --unfinished_;
                            });
  }

  bool finish() const {
    for (const Time end = now() + 60'000'000'000; unfinished_ != 0 && now() < end;)
      std::this_thread::sleep_for(1ms);
    return unfinished_ == 0;
  }

 private:
  void await(Change& change, cluster::Position position, std::uint32_t number, std::uint32_t version) {
    cluster::Client& client = clients_[change.table]->cluster();
    unfinished_ += 2;
    client.when_healthy(position, [this, &change, &client, position](const cluster::Receipt& reached) {
      if (reached) change.healthy = now();
      change.ahead_of_some = reached && client.progress().in_force < position;
      if (change.ahead_of_some) must_ask_ = true;
      if (change.ahead_of_some) note_stragglers(client, change);
      --unfinished_;
    });
    client.when_in_force(position, [this, &change, number, version](const cluster::Receipt& reached) {
      auto& least = in_force_[std::size_t{change.table} * shape_.rules + number - 1];
      if (reached) change.in_force = now();
      if (reached && least < version) least = version;
      --unfinished_;
    });
  }

  // As `--wait-healthy` does. A callback may not, since the call blocks.
  void ask_who_is_behind(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
      if (!must_ask_.exchange(false)) continue;
      const Time asked = now();
      namings_.add({asked, Naming::kNobody});
      try {
        for (const std::string& name : clients_.front()->cluster().hosts_behind()) {
          if (name.starts_with("host")) namings_.add({asked, std::stol(name.substr(4))});
        }
      } catch (const cluster::Error& error) {
        std::cerr << "cannot ask who is behind: " << error.what() << '\n';
      }
    }
  }

  const Shape& shape_;
  std::span<std::atomic<std::uint32_t>> in_force_;
  Log<Change> changes_;
  Log<Naming> namings_;
  std::uint32_t version_ = 1;
  std::atomic<std::uint64_t> unfinished_ = 0;
  std::atomic<bool> must_ask_ = false;
  std::atomic<bool> has_failed_ = false;
  std::vector<std::unique_ptr<RuleClient>> clients_;
  std::jthread asker_;
};

}  // namespace

int run_writer(const Shape& shape, std::span<const std::string> words) {
  if (words.size() != 6) throw std::invalid_argument("write needs HOST RATE INDEX WRITERS SEED REST_US");
  const std::chrono::nanoseconds rest = std::chrono::microseconds(std::stoul(words[5]));
  const auto index = static_cast<std::uint32_t>(std::stoul(words[2]));
  const auto writers = static_cast<std::uint32_t>(std::stoul(words[3]));
  std::signal(SIGTERM, [](int) { stopping = 1; });
  prctl(PR_SET_TIMERSLACK, 1000);
  Writer writer(shape, static_cast<unsigned>(std::stoul(words[0])));
  std::mt19937_64 random(std::stoul(words[4]) * writers + index);
  std::exponential_distribution<double> gap(std::stod(words[1]) / 1e9);
  const auto zipf = [&](std::uint32_t count) {
    const double rank = std::exp(std::uniform_real_distribution<double>(0, std::log(count + 1.0))(random));
    return std::min(static_cast<std::uint32_t>(rank), count) - 1;
  };
  std::cout << "ready" << std::endl;
  for (Time due = now(); stopping == 0; due += static_cast<Time>(gap(random))) {
    for (Time early = 0; (early = due - now()) > 0;) {
      if (rest != 0ns) std::this_thread::sleep_for(std::max(rest, std::chrono::nanoseconds(early)));
    }
    writer.submit(due, zipf(shape.tables), zipf(shape.rules / writers) * writers + index + 1);
  }
  return writer.finish() ? 0 : 1;
}

int run_burst(const Shape& /*shape*/, std::span<const std::string> words) {
  if (words.size() != 3) throw std::invalid_argument("burst needs HOST COUNT RULES");
  const auto rules = static_cast<std::uint32_t>(std::stoul(words[2]));
  const auto count = static_cast<std::uint32_t>(std::stoul(words[1]));
  std::atomic<std::uint32_t> applied = 0;
  std::latch verdicts(count);
  const auto client = connect(static_cast<unsigned>(std::stoul(words[0])), "bulk");
  for (std::uint32_t sent = 0; sent < count; ++sent) {
    const RuleEdit edit = edit_of(sent % rules + 1, sent + 2);
    client->submit({&edit, 1}, [&](const ChangeReceipt& receipt) {
      if (receipt) ++applied;
      verdicts.count_down();
    });
  }
  verdicts.wait();
  std::cout << applied << '\n';
  return 0;
}

}  // namespace gracetree::day
