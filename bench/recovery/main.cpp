// Times restarts and catching up, under load, with each member in a process of its own.
#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>

#include "cluster/io/child.hpp"
#include "cluster/io/files.hpp"
#include "gracetree/domain.hpp"
#include "member.hpp"
#include "writer.hpp"

namespace gracetree::bench {
namespace {

using namespace std::chrono_literals;
using cluster::MemberIndex;
namespace fs = std::filesystem;

constexpr MemberIndex kWritingHost = 3;
constexpr MemberIndex kOtherHost = 4;

struct Options {
  fs::path folder = fs::temp_directory_path() / fmt::format("gracetree-recovery-{}", ::getpid());
  unsigned rate = 50'000;
  unsigned record_bytes = 64;
  unsigned rounds = 5;
  std::uint64_t log_bytes = 128 << 20;
  std::uint64_t snapshot_bytes = 0;
  bool keep = false;
  bool early_checkpoints = false;
  bool with_host = false;
};

template <typename Condition>
void await(Condition condition) {
  for (const auto deadline = Clock::now() + 600s; !condition(); std::this_thread::sleep_for(5ms)) {
    if (Clock::now() > deadline) throw cluster::Error("the cluster is stuck; --keep saves its logs");
  }
}

double since(Clock::time_point start) { return Seconds(Clock::now() - start).count(); }

double p99_ms(std::vector<Writer::Sample> samples) {
  const auto wait = [](const Writer::Sample& each) {
    return Seconds(each.in_force - each.submitted).count();
  };
  std::sort(samples.begin(), samples.end(), [&](const auto& a, const auto& b) { return wait(a) < wait(b); });
  return 1000 * wait(samples.at(samples.size() * 99 / 100));
}

double longest_pause(const std::vector<Writer::Sample>& samples) {
  Seconds longest{};
  for (std::size_t i = 1; i < samples.size(); ++i)
    longest = std::max<Seconds>(longest, samples[i].in_force - samples[i - 1].in_force);
  return longest.count();
}

/// Three coordinators and two hosts, under TLS.
class Cluster {
 public:
  Cluster(Options options, std::uint64_t checkpoint_bytes)
      : options_(std::move(options)), config_(cluster::Config::loopback(2, options_.folder)) {
    config_.tls_directory = options_.folder / "tls";
    config_.checkpoint_bytes = checkpoint_bytes;
    if (!options_.early_checkpoints) config_.early_checkpoint_bytes = checkpoint_bytes;
    config_.log_limit_bytes = std::max(config_.log_limit_bytes, 2 * checkpoint_bytes);
    config_.issue_certificates();
    config_.save(file());
    for (MemberIndex member = 0; member <= kWritingHost; ++member) start(member);
    for (MemberIndex member = 0; member <= kWritingHost; ++member) await_ready(member);
  }

  ~Cluster() {
    members_.clear();
    for (const auto& member : config_.members) Domain::remove(member.domain);
    std::error_code ignored;
    if (!options_.keep) fs::remove_all(options_.folder, ignored);
  }

  void start(MemberIndex member) {
    const auto& name = config_.members[member].name;
    members_.try_emplace(member,
                         std::vector<std::string>{fs::read_symlink("/proc/self/exe"), "member", file(), name,
                                                  "--snapshot", std::to_string(options_.snapshot_bytes)},
                         options_.folder / (name + ".log"), cluster::Child::Lifetime::kBound);
  }

  /// As after a power loss, the members have no memory, and their files are not cached.
  void power_off(const std::vector<MemberIndex>& members) {
    for (const auto member : members) ::kill(members_.at(member).pid(), SIGKILL);
    for (const auto member : members) members_.erase(member);
    std::this_thread::sleep_for(3s);
    for (const auto member : members) {
      Domain::remove(config_.members[member].domain);
      for (const auto& entry : fs::recursive_directory_iterator(config_.directory_of(member))) {
        if (!entry.is_regular_file()) continue;
        const cluster::File cached(entry.path(), O_RDONLY);
        cached.sync();
        ::posix_fadvise(cached.fd(), 0, 0, POSIX_FADV_DONTNEED);
      }
    }
  }

  cluster::NodeStatus status(MemberIndex member) { return cluster::Client(config_, member).node_status(); }

  void await_ready(MemberIndex member) {
    await([&] {
      const auto state = status(member).state;
      return state == "root" || state == "standby" || state == "joined";
    });
  }

  /// Writes `bytes` of log faster than the timed load would.
  void fill(std::uint64_t bytes) {
    const Writer writer(config_, kWritingHost, 20'000, 1000);
    await([&] { return writer.accepted_bytes() >= bytes; });
  }

  void await_checkpoints() {
    for (MemberIndex member = 0; member < 3; ++member) {
      await([&] {
        const fs::directory_iterator files(config_.directory_of(member));
        return std::any_of(begin(files), end(files),
                           [](const auto& each) { return each.path().extension() == ".checkpoint"; });
      });
    }
  }

  Writer writer() { return {config_, kWritingHost, options_.rate, options_.record_bytes}; }

 private:
  [[nodiscard]] fs::path file() const { return options_.folder / "cluster.toml"; }

  Options options_;
  cluster::Config config_;
  std::map<MemberIndex, cluster::Child> members_;
};

/// `restart` times each round, under load and with no checkpoint to shorten the log.
template <typename Restart>
void time_restarts(const Options& options, Restart restart) {
  Cluster cluster(options, 4 * options.log_bytes + (1 << 30));
  cluster.fill(options.log_bytes);
  auto writer = cluster.writer();
  double worst = 0;
  for (unsigned round = 0; round < options.rounds; ++round) {
    std::this_thread::sleep_for(5s);
    worst = std::max(worst, restart(cluster, writer, round));
  }
  fmt::print("worst {:.2f} s\n", worst);
}

void time_cold_restarts(const Options& options) {
  time_restarts(options, [&](Cluster& cluster, Writer& writer, unsigned /*round*/) {
    std::vector<MemberIndex> members{0, 1, 2};
    if (options.with_host) members.push_back(kWritingHost);
    cluster.power_off(members);
    writer.take_samples();
    const auto start = Clock::now();
    for (const auto member : members) cluster.start(member);
    std::optional<Writer::Sample> first;
    await([&] {
      for (const auto& sample : writer.take_samples()) {
        if (!first && sample.accepted > start) first = sample;
      }
      return first.has_value();
    });
    const double flowing = Seconds(first->in_force - start).count();
    for (MemberIndex member = 0; member < 3; ++member) cluster.await_ready(member);
    fmt::print(
        "a new record is accepted after {:.2f} s and in force after {:.2f} s; all three serve after {:.2f} "
        "s\n",
        Seconds(first->accepted - start).count(), flowing, since(start));
    return flowing;
  });
}

void time_rolling_restarts(const Options& options) {
  time_restarts(options, [](Cluster& cluster, Writer& writer, unsigned round) {
    const MemberIndex member = round % 3;
    cluster.power_off({member});
    const auto start = Clock::now();
    cluster.start(member);
    cluster.await_ready(member);
    const double serving = since(start);
    fmt::print("coordinator{} serves after {:.2f} s; frees paused for {:.2f} s at most\n", member, serving,
               longest_pause(writer.take_samples()));
    return serving;
  });
}

void time_catching_up(const Options& options) {
  Cluster cluster(options, options.log_bytes);
  cluster.fill(options.log_bytes);
  cluster.await_checkpoints();
  auto writer = cluster.writer();
  std::this_thread::sleep_for(5s);  // For the log to be trimmed.
  writer.take_samples();
  std::this_thread::sleep_for(10s);
  const double before = p99_ms(writer.take_samples());
  const auto start = Clock::now();
  cluster.start(kOtherHost);
  cluster.await_ready(kOtherHost);
  fmt::print("joined after {:.1f} s; p99 was {:.1f} ms before and {:.1f} ms meanwhile\n", since(start),
             before, p99_ms(writer.take_samples()));
}

/// For members that are started by hand on several machines.
void report_pauses(const cluster::Config& config, MemberIndex member, const Options& options) {
  Writer writer(config, member, options.rate, options.record_bytes);
  for (auto last = Clock::now();; std::this_thread::sleep_for(1s)) {
    const auto samples = writer.take_samples();
    for (const auto& sample : samples) {
      if (const Seconds pause = sample.in_force - std::exchange(last, sample.in_force); pause > 300ms) {
        const auto end = std::chrono::system_clock::now() - (Clock::now() - last);
        fmt::print("a pause of {:.2f} s ended at {:.3f}\n", pause.count(),
                   Seconds(end.time_since_epoch()).count());
      }
    }
    if (!samples.empty())
      fmt::print("{} MB, p99 {:.1f} ms\n", writer.accepted_bytes() >> 20, p99_ms(samples));
    std::fflush(stdout);
  }
}

int run(int argc, char** argv) {
  CLI::App app("Times restarts and catching up, under load");
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  Options options;
  app.add_option("--folder", options.folder, "Where the cluster keeps its files")
      ->check(CLI::NonexistentPath);
  app.add_flag("--keep", options.keep, "Keep that folder");
  app.add_flag("--early-checkpoints", options.early_checkpoints, "Let the log be trimmed, as by default");
  app.add_option("--rate", options.rate, "Records a second")->check(CLI::Range(1000, 1'000'000));
  app.add_option("--record", options.record_bytes, "Bytes in a record");
  app.add_option("--rounds", options.rounds);
  app.add_option("--log", options.log_bytes, "Log written first")->transform(CLI::AsSizeValue(true));
  app.add_option("--snapshot", options.snapshot_bytes, "Size of a checkpoint")
      ->transform(CLI::AsSizeValue(true));
  app.add_subcommand("cold", "Stop all three coordinators")
      ->callback([&] { time_cold_restarts(options); })
      ->add_flag("--with-host", options.with_host,
                 "Stop the writing host too, so that it has to replay the log");
  app.add_subcommand("rolling", "Stop each in turn")->callback([&] { time_rolling_restarts(options); });
  app.add_subcommand("catch-up", "Start an empty host")->callback([&] { time_catching_up(options); });

  std::string file;
  std::string name;
  const auto add_part = [&](const char* verb, const char* summary, auto part) {
    auto* command = app.add_subcommand(verb, summary);
    command->add_option("CLUSTER", file)->required();
    command->add_option("NAME", name)->required();
    command->callback([&, part] {
      const auto config = cluster::Config::load(file);
      part(config, config.index_of(name));
    });
  };
  add_part("member", "Run one member",
           [&](const auto& config, auto member) { run_member(config, member, options.snapshot_bytes); });
  add_part("writer", "Write through one host, and report pauses",
           [&](const auto& config, auto member) { report_pauses(config, member, options); });
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) {
  try {
    return gracetree::bench::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
