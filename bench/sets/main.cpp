// Times address sets on the cluster that `gracetree up` serves. bench/sets/run starts one, and runs each
// command.
#include <fmt/format.h>
#include <rte_config.h>
#include <rte_eal.h>
#include <rte_lpm.h>
#include <rte_lpm6.h>

#include <CLI/CLI.hpp>
#include <future>
#include <gracetree/classifier.hpp>
#include <random>
#include <thread>

#include "classifier/sets/leaves.hpp"
#include "classifier/text/input.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kBurst = 32, kAddresses = 1 << 20, kRulesWithSets = 200;
constexpr std::size_t kMostForLpm6 = 80'000;
constexpr int kTurns = 5;

void require(bool condition, std::string_view otherwise) {
  if (!condition) throw std::runtime_error(std::string(otherwise));
}
void require(const ChangeReceipt& receipt) { require(static_cast<bool>(receipt), receipt.reason); }

struct Host {
  cluster::Config config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules{config, config.index_of("host0"), {.timeout = 60s, .wait_for_room = true}};
  SetClient sets{rules};
  Processor reader{rules.table().domain(), "bench"};
  std::mt19937_64 random{1};

  Prefixes prefixes(const std::string& set, Family family) {
    Prefixes all = sets.read(set).prefixes;
    std::erase_if(all, [&](const IpPrefix& prefix) { return prefix.family != family; });
    return all;
  }
  Address within(const IpPrefix& prefix) {
    const sets::Bits any = sets::bits_of({random(), random()});
    return sets::address_of(sets::bits_of(prefix.address) | (prefix.length < 128 ? any >> prefix.length : 0));
  }
};

// Prints the nanoseconds for each item, of two ways to do a burst that take turns.
void compare(std::string_view what, std::size_t items, const std::function<void(std::size_t)>& own,
             std::string_view other_name, const std::function<void(std::size_t)>& other) {
  std::array<std::vector<double>, 2> times;
  for (int turn = 0; turn < 2 * kTurns; ++turn) {
    const auto& burst = turn % 2 == 0 ? own : other;
    std::size_t done = 0;
    const auto began = Clock::now();
    for (; Clock::now() - began < 200ms; done += items) {
      for (std::size_t first = 0; first < items; first += kBurst) burst(first);
    }
    times[turn % 2].push_back(std::chrono::duration<double, std::nano>(Clock::now() - began).count() /
                              static_cast<double>(done));
  }
  for (auto& each : times) std::ranges::sort(each);
  fmt::print("{}: {:.1f} ns (worst {:.1f}), {} {:.1f} ({:.1f}), ratio {:.2f}\n", what, times[0][kTurns / 2],
             times[0].back(), other_name, times[1][kTurns / 2], times[1].back(),
             times[0][kTurns / 2] / times[1][kTurns / 2]);
}

void start_dpdk() {
  // DPDK pins the thread that starts it.
  const int result = std::async(std::launch::async, [] {
                       std::array words{"sets-bench",     "--no-huge", "--no-pci", "--no-shconf",
                                        "--no-telemetry", "-m",        "4096",     "--log-level=1"};
                       return rte_eal_init(words.size(), const_cast<char**>(words.data()));
                     }).get();
  require(result >= 0, "cannot start DPDK");
}

// DPDK takes minutes to add many IPv6 prefixes, so those of a large set are left out.
void time_membership(const std::string& name) {
  start_dpdk();
  Host host;
  const AddressSet set = AddressSet::open(host.rules.table().domain(), name).value();
  const Prefixes fours = host.prefixes(name, Family::kIpv4), all_sixes = host.prefixes(name, Family::kIpv6);
  const Prefixes sixes = all_sixes.size() <= kMostForLpm6 ? all_sixes : Prefixes();
  const auto count = static_cast<std::uint32_t>(fours.size() + sixes.size());
  const rte_lpm_config config{count, count, 0};
  rte_lpm* const lpm = rte_lpm_create("four", 0, &config);
  const rte_lpm6_config config6{count, 1 << 19, 0};
  rte_lpm6* const lpm6 = rte_lpm6_create("six", 0, &config6);
  require(lpm != nullptr && lpm6 != nullptr, "DPDK has no memory");
  const auto bytes_of = [](const Address& address) {
    return std::array{htobe64(address.high), htobe64(address.low)};
  };
  for (const IpPrefix& prefix : fours)
    require(rte_lpm_add(lpm, prefix.address.ipv4(), prefix.length, 1) == 0, "rte_lpm is full");
  for (const IpPrefix& prefix : sixes)
    require(rte_lpm6_add(lpm6, reinterpret_cast<const std::uint8_t*>(bytes_of(prefix.address).data()),
                         prefix.length, 1) == 0,
            "rte_lpm6 is full");
  for (const unsigned percent : {0, 50, 100}) {
    const auto draw = [&](const Prefixes& prefixes, const IpPrefix& any) {
      return host.within(!prefixes.empty() && host.random() % 100 < percent
                             ? prefixes[host.random() % prefixes.size()]
                             : any);
    };
    std::vector<std::uint32_t> addresses(kAddresses);
    std::vector<Address> addresses6(kAddresses);
    std::vector<std::array<std::uint64_t, 2>> bytes6(kAddresses);
    for (std::size_t i = 0; i < kAddresses; ++i) {
      addresses[i] = draw(fours, {}).ipv4();
      bytes6[i] = bytes_of(addresses6[i] = draw(sixes, {Family::kIpv6, {0x2000ULL << 48}, 3}));
    }
    std::array<bool, kBurst> members{};
    std::array<std::uint32_t, kBurst> hops{};
    std::array<std::int32_t, kBurst> hops6{};
    const auto own = [&](std::size_t first) {
      set.contains(std::span(addresses).subspan(first, kBurst), members);
    };
    const auto own6 = [&](std::size_t first) {
      set.contains(std::span(addresses6).subspan(first, kBurst), members);
    };
    const auto theirs = [&](std::size_t first) {
      rte_lpm_lookup_bulk(lpm, &addresses[first], hops.data(), kBurst);
    };
    const auto theirs6 = [&](std::size_t first) {
      rte_lpm6_lookup_bulk_func(lpm6, reinterpret_cast<std::uint8_t(*)[16]>(&bytes6[first]), hops6.data(),
                                kBurst);
    };
    const Guard section(host.reader);
    for (std::size_t first = 0; first < kAddresses; first += kBurst) {
      own(first), theirs(first);
      require(std::ranges::equal(members, hops, {}, {},
                                 [](std::uint32_t hop) { return (hop & RTE_LPM_LOOKUP_SUCCESS) != 0; }),
              "rte_lpm disagrees");
      own6(first), theirs6(first);
      require(sixes.empty() ||
                  std::ranges::equal(members, hops6, {}, {}, [](std::int32_t hop) { return hop >= 0; }),
              "rte_lpm6 disagrees");
    }
    compare(fmt::format("{} IPv4, {}% from it", name, percent), kAddresses, own, "rte_lpm", theirs);
    if (percent == 50 && !sixes.empty())
      compare(fmt::format("{} IPv6, {}% from it", name, percent), kAddresses, own6, "rte_lpm6", theirs6);
  }
}

// Evenly spaced rules of the policy get a set as their source, or new rules with one come before it.
std::vector<RuleLine> with_sources(const std::vector<Match>& policy, bool on_top,
                                   const std::function<std::string(std::size_t)>& source) {
  std::vector<RuleLine> lines;
  const auto add = [&](RuleLine line) {
    line.key.number = static_cast<std::uint32_t>(lines.size() + 1);
    lines.push_back(std::move(line));
  };
  for (std::size_t rule = 0; on_top && rule < kRulesWithSets; ++rule)
    add(parse_rule_line(
        fmt::format("src {} proto {} dport {}", source(rule), rule % 2 == 0 ? "tcp" : "udp", 20 + rule / 2)));
  for (std::size_t i = 0, rule = 0; i < policy.size(); ++i) {
    const Match& match = policy[i];
    if (on_top || i * kRulesWithSets < rule * policy.size()) {
      add({{0, match}});
      continue;
    }
    const bool has_ports = match.protocol_mask == 0 || match.protocol == 6 || match.protocol == 17;
    add(parse_rule_line(fmt::format(
        "src {} dst {} proto {} {}", source(rule++),
        format_prefix({Family::kIpv4, Address::of_ipv4(match.destination), match.destination_length}),
        match.protocol_mask != 0 ? std::to_string(match.protocol) : "0-255",
        has_ports ? fmt::format("sport {}-{} dport {}-{}", match.source_ports.low, match.source_ports.high,
                                match.destination_ports.low, match.destination_ports.high)
                  : "")));
  }
  return lines;
}

// Rule N names set N of those given, in turn. Half of the trace's packets get a source from the first.
void time_lookups(const std::vector<std::string>& names, const std::string& policy_name) {
  Host host;
  const std::vector<Match> policy = read_rules(policy_name + ".rules");
  const std::vector<Packet> trace = read_packets(policy_name + ".trace");
  const Prefixes members = host.prefixes(names.front(), Family::kIpv4);
  const IpPrefix plain{Family::kIpv4, Address::of_ipv4(0xC612'0000), 15};
  std::vector<Packet> packets(kAddresses), plain_packets(kAddresses);
  for (std::size_t i = 0; i < kAddresses; ++i) {
    packets[i] = plain_packets[i] = trace[host.random() % trace.size()];
    if (host.random() % 2 == 0) continue;
    packets[i].source = host.within(members[host.random() % members.size()]).ipv4();
    plain_packets[i].source = host.within(plain).ipv4();
  }
  for (const bool on_top : {false, true}) {
    const auto load = [&](const std::string& table, const std::function<std::string(std::size_t)>& source) {
      host.rules.create_table(table);
      RuleClient client(host.config, host.config.index_of("host0"), {}, {.table = table});
      require(client.load(with_sources(policy, on_top, source)));
      return client.table();
    };
    const Table named = load("named", [&](std::size_t rule) { return '@' + names[rule % names.size()]; });
    const Table prefixed = load("prefixed", [&](std::size_t) { return format_prefix(plain); });
    std::array<const Rule*, kBurst> answers{};
    const Guard section(host.reader);
    compare(
        fmt::format("{}, {} {}, {} sets", std::filesystem::path(policy_name).filename().string(),
                    kRulesWithSets, on_top ? "on top" : "inside", names.size()),
        kAddresses / 8,
        [&](std::size_t first) { named.lookup(std::span(packets).subspan(first, kBurst), answers); }, "plain",
        [&](std::size_t first) {
          prefixed.lookup(std::span(plain_packets).subspan(first, kBurst), answers);
        });
  }
}

// Each wait counts from when the change was due until it is in force. A reader classifies meanwhile.
void time_changes(const std::string& name, std::uint64_t rate, std::uint64_t seconds) {
  Host host;
  host.rules.submit(parse_edit("insert 1 src @" + name));
  host.rules.submit(parse_edit("insert 2 ipv4"));
  const Prefixes present = host.prefixes(name, Family::kIpv4);
  const std::jthread reader([&](const std::stop_token& stop) {
    Processor self(host.rules.table().domain(), "reader");
    std::mt19937 random(2);
    std::array<Packet, kBurst> packets;
    std::array<const Rule*, kBurst> answers{};
    for (self.busy(); !stop.stop_requested(); self.quiescent()) {
      for (Packet& packet : packets) packet.source = static_cast<std::uint32_t>(random());
      host.rules.table().lookup(packets, answers);
    }
    self.idle();
  });
  for (const bool changes_set : {true, false}) {
    const std::uint64_t total = rate * seconds / 2 * 2;
    std::vector<Clock::duration> waits(total);
    std::atomic<std::uint64_t> answered = 0, failed = 0;
    const auto began = Clock::now();
    IpPrefix prefix;
    for (std::uint64_t sent = 0; sent < total; ++sent) {
      const auto due = began + std::chrono::nanoseconds(sent * 1'000'000'000 / rate);
      if (Clock::now() < due) std::this_thread::sleep_until(due);
      const auto done = [&, sent, due](const ChangeReceipt& receipt) {
        failed += receipt ? 0 : 1;
        host.rules.cluster().when_in_force(receipt.position, [&, sent, due](cluster::Receipt) {
          waits[sent] = Clock::now() - due;
          ++answered;
        });
      };
      const RuleEdit replacement{.number = 2, .action = static_cast<std::uint32_t>(sent)};
      if (sent % 2 == 0) prefix = present[host.random() % present.size()];
      changes_set ? host.sets.submit(
                        name, sent % 2 == 0 ? SetEdit{.remove = {prefix}} : SetEdit{.add = {prefix}}, done)
                  : host.rules.submit({&replacement, 1}, done);
    }
    while (answered < total) std::this_thread::sleep_for(1ms);
    require(failed == 0 && host.prefixes(name, Family::kIpv4) == present, "a change failed");
    std::ranges::sort(waits);
    const auto ms = [&](std::uint64_t percent) {
      return std::chrono::duration<double, std::milli>(waits[total * percent / 100]).count();
    };
    fmt::print("{} a second, {}: p50 {:.1f} ms, p99 {:.1f}\n", rate,
               changes_set ? "of set " + name : "of a rule", ms(50), ms(99));
  }
}

}  // namespace
}  // namespace gracetree::classifier

int main(int argc, char** argv) try {
  using namespace gracetree::classifier;
  CLI::App app("Times address sets on a running cluster");
  app.require_subcommand(1);
  std::vector<std::string> names;
  std::string policy;
  std::uint64_t rate = 50'000, seconds = 5;
  CLI::App& membership =
      *app.add_subcommand("membership", "Beside rte_lpm")->callback([&] { time_membership(names.front()); });
  CLI::App& lookups =
      *app.add_subcommand("lookups", "Beside plain prefixes")->callback([&] { time_lookups(names, policy); });
  CLI::App& changes = *app.add_subcommand("changes", "Beside replacements")->callback([&] {
    time_changes(names.front(), rate, seconds);
  });
  lookups.add_option("--policy", policy, "The path of NAME.rules and NAME.trace, up to the dot")->required();
  changes.add_option("--rate", rate);
  changes.add_option("--seconds", seconds);
  for (CLI::App* command : {&membership, &lookups, &changes}) command->add_option("SET", names)->required();
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
