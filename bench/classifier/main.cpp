#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench.hpp"

namespace gracetree::classifier::bench {
namespace {

Domain domain_for(const GeneratorSpec& spec) {
  // The lookup floor's array of pointers is in the heap too.
  const std::uint64_t pointers = std::uint64_t{spec.rules} * sizeof(Ref);
  return Domain::anonymous(
      {.heap_bytes = heap_bytes(spec.rules, spec.rule_bytes, Options{}.retired_limit) + pointers});
}

Table timed_fill(const Domain& domain, const Generator& generator) {
  const auto start = std::chrono::steady_clock::now();
  Table table = fill(domain, generator);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  fmt::print("generated {} rules in {:.2f} s\n", generator.size(), elapsed.count());
  return table;
}

int run(int argc, char** argv) {
  Settings settings;
  CLI::App app("Times the classifier alone. Figures are medians, with the worst round in brackets.");
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--gigabytes", settings.gigabytes, "The size of the generated table");
  app.add_option("--rule-bytes", settings.rule_bytes);
  app.add_option("--seed", settings.seed);
  app.add_option("--threads", settings.threads, "Readers, or threads that fill a replica")
      ->check(CLI::Range(1, 1024));
  app.add_option("--bursts", settings.bursts, "Lookups a read section")->check(CLI::Range(1, 65536));
  app.add_option("--skews", settings.skews, "Zipf exponents");
  app.add_option("--writers", settings.writers)->check(CLI::Range(1, 1024));
  app.add_option("--seconds", settings.seconds, "The length of one round");
  app.add_option("--rounds", settings.rounds)->check(CLI::Range(1, 1000));
  app.add_option_function<int>(
         "--vectors",
         [](int widest) { vectors_in_use = std::min(vectors_in_use, static_cast<Vectors>(widest)); },
         "The widest to use: 0 for SSE2, 1 for AVX2, 2 for AVX-512")
      ->check(CLI::Range(0, 2));
  app.fallthrough();
  app.require_subcommand(1);
  app.add_subcommand("lookups", "Lookups beside the bare pointer-then-rule floor")->callback([&] {
    time_lookups(settings);
  });
  app.add_subcommand("writers", "Replacements, insertions and erasures")->callback([&] {
    time_writers(settings);
  });
  app.add_subcommand("churn", "Edits and lookups on one core while matches change")->callback([&] {
    time_churn(settings);
  });
  app.add_subcommand("replicas", "Applying records, snapshots and restores")->callback([&] {
    time_replicas(settings);
  });
  app.add_subcommand("rule-sets", "Lookups on one core in policies, quiet and under changes")
      ->callback([&] { time_rule_sets(settings); })
      ->add_option("RULES", settings.files,
                   "Rule files, or policy:, blocklist:, attacked: or nested: and a count; any may follow "
                   "ipv6:. NAME.trace beside NAME.rules gives the packets")
      ->required();
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace

GeneratedTable::GeneratedTable(const Settings& settings)
    : generator(settings.spec()),
      domain(domain_for(generator.spec())),
      table(timed_fill(domain, generator)) {}

}  // namespace gracetree::classifier::bench

int main(int argc, char** argv) {
  try {
    return gracetree::classifier::bench::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "classifier-bench: {}\n", error.what());
    return 1;
  }
}
