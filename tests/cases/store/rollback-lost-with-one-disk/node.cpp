// node FILE NAME runs a member; node FILE NAME INPUT loads a file; or --edit, or --roll-back.
#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <random>
#include <unordered_set>

namespace cluster = gracetree::cluster;

// Seeded in each process, as many libraries' hash tables are.
struct Hash {
  std::size_t operator()(const std::string& line) const {
    static const std::size_t seed = std::random_device()();
    return std::hash<std::string>()(line) ^ seed;
  }
};
using Lines = std::unordered_set<std::string, Hash>;

Lines read_lines(std::istream& in) {
  Lines lines;
  for (std::string line; std::getline(in, line);) lines.insert(line);
  return lines;
}

struct Replica final : cluster::Replica {
  void apply(const cluster::Record& record) override {
    if (record.staged == nullptr) return void(live.emplace(record.update));
    live = std::move(staged);
    std::cerr << "holds " << live.size() << '\n';
  }
  void release(cluster::Position) override {}
  void snapshot(std::ostream& out) override {
    for (std::size_t bucket = 0; bucket < live.bucket_count(); ++bucket) {
      for (auto line = live.begin(bucket); line != live.end(bucket); ++line) out << *line << '\n';
    }
  }
  void restore(std::istream& in) override { live = read_lines(in); }
  cluster::Readiness stage(const cluster::StagedFile&, std::istream& in, std::stop_token) override {
    staged = read_lines(in);
    return cluster::Readiness::kReady;
  }
  Lines live, staged;
};

int main(int count, char** arguments) {
  const auto config = cluster::Config::load(arguments[1]);
  const auto member = config.index_of(arguments[2]);
  if (count > 3 && arguments[3] == std::string("--edit")) {
    cluster::Client client(config, member);
    for (int line = 0; line < 500; ++line) {
      if (!client.submit({.update = std::to_string(line)})) return 1;
    }
    return 0;
  }
  if (count > 3) {
    const cluster::Loader loader(config, member);
    const auto receipt = arguments[3] == std::string("--roll-back")
                             ? loader.roll_back()
                             : loader.load(std::filesystem::path(arguments[3]));
    std::cout << receipt.reason;
    return receipt ? 0 : 1;
  }
  auto domain = gracetree::Domain::anonymous();  // So each start is as after a reboot.
  Replica replica;
  cluster::Agent(config, member, domain, replica).run();
}
