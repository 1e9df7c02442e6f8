// Replaces random rules of a loaded table at a steady rate, through the shipped client. For one replacement a
// millisecond it prints when it was due and how long it took to come into force, in seconds.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;

struct Options {
  std::string cluster;
  std::string host;
  std::uint32_t rules = 1'000'000;
  unsigned rate = 50'000;
  double seconds = 3600;
};

void replace(const Options& options) {
  const auto config = cluster::Config::load(options.cluster);
  classifier::RuleClient client(config, config.index_of(options.host), {.timeout = 600s});
  const auto follow = [&client](Clock::time_point due) {
    return [&client, due](const classifier::ChangeReceipt& receipt) {
      const auto print = [due](const cluster::Receipt& in_force) {
        fmt::print("{:.4f} {:.5f} {}\n", Seconds(due.time_since_epoch()).count(),
                   Seconds(Clock::now() - due).count(), in_force ? "ok" : "failed");
      };
      if (!receipt) return print({cluster::Outcome::kUnknown});
      client.cluster().when_in_force(receipt.position, print);
    };
  };
  std::mt19937 random(std::random_device{}());
  std::uniform_int_distribution<std::uint32_t> draw(1, options.rules);
  const auto began = Clock::now();
  for (auto due = began; due - began < Seconds(options.seconds); due += 1ms) {
    std::this_thread::sleep_until(due);
    for (unsigned i = 0; i < options.rate / 1000; ++i) {
      const classifier::RuleEdit edit{.number = draw(random), .action = random()};
      client.submit(
          {&edit, 1}, i == 0 ? classifier::RuleClient::Done(follow(due)) : [](const auto&) {});
    }
    std::fflush(stdout);
  }
  client.cluster().synchronize();
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) try {
  CLI::App app("Replaces rules at a steady rate, and prints how long they take to come into force");
  gracetree::bench::Options options;
  app.option_defaults()->always_capture_default();
  app.add_option("CLUSTER", options.cluster)->required();
  app.add_option("HOST", options.host)->required();
  app.add_option("--rules", options.rules, "The table has the numbers from 1 to this");
  app.add_option("--rate", options.rate, "Replacements a second")->check(CLI::Range(1000, 1'000'000));
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  gracetree::bench::replace(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
