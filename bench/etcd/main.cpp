// Times the store alone: three supervised etcd members under TLS, with the reads and deletions of the
// archivers.
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <deque>
#include <fstream>
#include <future>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/store/etcd/supervisor.hpp"

namespace gracetree::bench {
namespace {

using namespace std::chrono_literals;
using namespace cluster;
using etcd::Coordinator;
constexpr etcd::Coordinator kCoordinators = 3;
using Clock = std::chrono::steady_clock;

struct Options {
  std::string program = "etcd";
  std::size_t bytes = 4000;
  unsigned rate = 400;
  double seconds = 5;
  unsigned rounds = 8;
  bool follower = false;
  unsigned in_flight = 1;
};

double milliseconds_since(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

double quantile(std::vector<double> values, double share) {
  std::ranges::sort(values);
  return values.at(static_cast<std::size_t>(share * static_cast<double>(values.size() - 1)));
}

double cpu_milliseconds(int pid) {
  clockid_t clock{};
  timespec used{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &used) != 0)
    throw cluster::Error("etcd has ended");
  return static_cast<double>(used.tv_sec) * 1e3 + static_cast<double>(used.tv_nsec) / 1e6;
}

class Trio {
 public:
  explicit Trio(const Options& options) : options_(options) {
    config.etcd_program = options.program;
    config.issue_certificates();
    start();
    await(kCoordinators);
  }
  ~Trio() {
    stop();
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
  }

  void start() {
    for (Coordinator self = 0; self < kCoordinators; ++self) {
      auto made = std::make_unique<etcd::Supervisor>(config, self, log_, std::bind_front(&Trio::ask, this));
      const std::lock_guard lock(mutex_);
      members_[self] = std::move(made);
    }
  }

  /// No witness outlives the others, so a start after this is a cold one.
  void stop() {
    std::unique_lock lock(mutex_);
    auto ending = std::move(members_);
    lock.unlock();
    for (const auto& each : ending) {
      if (const int pid = each ? each->health().pid : 0) ::kill(pid, SIGKILL);
    }
  }

  void await(std::ptrdiff_t serving) const {
    while (std::ranges::count_if(members_, [](const auto& each) { return each->health().serving; }) < serving)
      std::this_thread::sleep_for(1ms);
  }

  [[nodiscard]] Coordinator leader() const {
    for (Coordinator each = 0;; each = (each + 1) % kCoordinators) {
      if (const auto status = etcd::Client(config, each, each).status(); status.leader == status.id)
        return each;
    }
  }

  [[nodiscard]] double cpu(Coordinator member) const {
    return cpu_milliseconds(members_[member]->health().pid);
  }

  /// The time of each commit, one at a time and at most `rate` a second.
  std::vector<double> commit_through(Coordinator via) {
    const auto archivers = start_archivers();
    etcd::Client client(config, via, via);
    auto head = client.transact({}).head;
    const auto batch = protocol::share(std::string(options_.bytes, 'x'));
    std::vector<double> times;
    for (const auto start = Clock::now(); milliseconds_since(start) < 1e3 * options_.seconds;) {
      const auto began = Clock::now();
      const auto number = batches_ + 1;
      head = client
                 .transact({.if_head = head,
                            .puts = {{protocol::batch_key(number), batch},
                                     {protocol::kHeadKey, protocol::share(fmt::format("{:80}", number))}}})
                 .head;
      batches_ = number;
      times.push_back(milliseconds_since(began));
      std::this_thread::sleep_until(began + std::chrono::nanoseconds(1s) / options_.rate);
    }
    return times;
  }

  struct Commit {
    Clock::time_point sent;
    Clock::time_point done;
    unsigned repeats = 0;
  };

  /// Keeps up to `in_flight` commits under way, each conditional on the head that its predecessor proposes.
  /// etcd does not order them, so one that overtakes its predecessor fails and is sent again.
  std::deque<Commit> commit_in_a_pipeline(Coordinator via) {
    const auto archivers = start_archivers();
    const auto batch = protocol::share(std::string(options_.bytes, 'x'));
    const auto head_after = [](std::size_t count) { return count == 0 ? "" : fmt::format("{:80}", count); };
    const auto start = Clock::now();
    std::mutex turn;  // Guards `commits`, but for the entry that a sender has just added.
    std::deque<Commit> commits;
    const auto send = [&] {
      etcd::Client client(config, via, via);
      while (milliseconds_since(start) < 1e3 * options_.seconds) {
        std::unique_lock lock(turn);
        if (!commits.empty())
          std::this_thread::sleep_until(commits.back().sent + std::chrono::nanoseconds(1s) / options_.rate);
        Commit& commit = commits.emplace_back(Commit{Clock::now()});
        const std::size_t number = commits.size();
        lock.unlock();
        const protocol::StoreRequest request{
            .if_head = head_after(number - 1),
            .puts = {{protocol::batch_key(number), batch},
                     {protocol::kHeadKey, protocol::share(head_after(number))}}};
        while (client.transact(request).head != head_after(number)) ++commit.repeats;
        commit.done = Clock::now();
        ++batches_;
      }
    };
    std::vector<std::future<void>> senders(options_.in_flight);
    for (auto& sender : senders) sender = std::async(std::launch::async, send);
    for (auto& sender : senders) sender.get();
    return commits;
  }

 private:
  std::vector<std::jthread> start_archivers() {
    std::vector<std::jthread> archivers;
    archivers.reserve(kCoordinators);
    for (Coordinator each = 0; each < kCoordinators; ++each)
      archivers.emplace_back([this, each](const std::stop_token& stop) { archive(each, stop); });
    return archivers;
  }

  std::optional<etcd::PeerState> ask(Coordinator peer, const etcd::Question& question,
                                     std::chrono::milliseconds timeout) {
    if (split) return std::this_thread::sleep_for(timeout), std::nullopt;
    const std::lock_guard lock(mutex_);
    return members_[peer] ? std::optional(members_[peer]->answer(question)) : std::nullopt;
  }

  void archive(Coordinator self, const std::stop_token& stop) {
    etcd::Client client(config, self, self);
    for (std::uint64_t round = 0; !stop.stop_requested(); ++round) {
      std::this_thread::sleep_for(200ms);
      const std::uint64_t through = batches_;
      client.transact({.read = protocol::batches_between(archived_[self], through)});
      archived_[self] = through;
      if (self == 0 && round % 2 == 1)
        client.erase(
            protocol::batches_between(0, std::min({through, archived_[1].load(), archived_[2].load()})));
    }
  }

  const Options& options_;
  fs::path folder_ = fs::temp_directory_path() / fmt::format("gracetree-bench-etcd-{}", ::getpid());
  spdlog::logger log_{"quiet"};
  std::mutex mutex_;
  std::array<std::unique_ptr<etcd::Supervisor>, kCoordinators> members_;
  std::atomic<std::uint64_t> batches_ = 0;
  std::array<std::atomic<std::uint64_t>, kCoordinators> archived_{};

 public:
  Config config = Config::loopback(1, folder_);
  std::atomic<bool> split = false;
};

/// The floor of a commit: one write and flush to a file that has its room already.
double flush_milliseconds(const Trio& trio, std::size_t bytes) {
  const File file(trio.config.state_directory / "floor", O_WRONLY | O_CREAT);
  constexpr std::size_t kFlushes = 100;
  if (::posix_fallocate(file.fd(), 0, static_cast<off_t>(kFlushes * bytes)) != 0)
    throw cluster::Error("the disk is full");
  std::vector<double> times;
  for (std::size_t i = 0; i < kFlushes; ++i) {
    const auto began = Clock::now();
    file.write_at(i * bytes, std::string(bytes, 'x'));
    ::fdatasync(file.fd());
    times.push_back(milliseconds_since(began));
  }
  return quantile(times, 0.5);
}

void time_commits(const Options& options) {
  Trio trio(options);
  const auto leader = trio.leader();
  const auto via = (leader + (options.follower ? 1 : 0)) % kCoordinators;
  const auto other = (leader + 2) % kCoordinators;
  const std::array before{trio.cpu(leader), trio.cpu(other)};
  const auto times = trio.commit_through(via);
  const auto count = static_cast<double>(times.size());
  fmt::print("ms: p50 {:.2f} p99 {:.2f} max {:.1f} cpu {:.2f} {:.2f} flush {:.2f}; {:.0f}/s\n",
             quantile(times, 0.5), quantile(times, 0.99), quantile(times, 1),
             (trio.cpu(leader) - before[0]) / count, (trio.cpu(other) - before[1]) / count,
             flush_milliseconds(trio, options.bytes), count / options.seconds);
}

/// Records arrive evenly, and each goes in the next commit that is sent.
void time_records(const Options& options) {
  Trio trio(options);
  const auto leader = trio.leader();
  const double cpu_before = trio.cpu(leader);
  const auto commits = trio.commit_in_a_pipeline((leader + (options.follower ? 1 : 0)) % kCoordinators);
  std::vector<double> waits;
  unsigned repeats = 0;
  auto arrival = commits.front().sent;
  for (const auto& commit : commits) {
    repeats += commit.repeats;
    for (; arrival <= commit.sent; arrival += 20us)
      waits.push_back(std::chrono::duration<double, std::milli>(commit.done - arrival).count());
  }
  fmt::print("a record's ms: p50 {:.2f} p99 {:.2f}; {:.0f} commits/s, {} repeats; leader's cores {:.2f}\n",
             quantile(waits, 0.5), quantile(waits, 0.99),
             static_cast<double>(commits.size()) / options.seconds, repeats,
             (trio.cpu(leader) - cpu_before) / (1e3 * options.seconds));
}

void time_cold_restarts(const Options& options) {
  Trio trio(options);
  std::vector<double> two;
  std::vector<double> three;
  for (unsigned round = 0; round < options.rounds; ++round) {
    trio.commit_through(trio.leader());
    trio.stop();
    const auto began = Clock::now();
    trio.start();
    trio.await(1);
    two.push_back(milliseconds_since(began));
    trio.await(kCoordinators);
    three.push_back(milliseconds_since(began));
  }
  fmt::print("ms to serve, median and worst: first {:.0f} {:.0f}, all {:.0f} {:.0f}\n", quantile(two, 0.5),
             quantile(two, 1), quantile(three, 0.5), quantile(three, 1));
}

void ip(const std::string& words) {
  auto arguments = CLI::detail::split(words, ' ');
  arguments.insert(arguments.begin(), "ip");
  output_of(arguments, 10s);
}

void time_heals(const Options& options) {
  if (::unshare(CLONE_NEWNET) != 0) throw_errno("make a network namespace for", "the split");
  for (const char* words : {"link set lo up", "rule add priority 9 table local", "rule del priority 0"})
    ip(words);
  Trio trio(options);
  const auto set_split = [&](bool split) {
    for (Coordinator each = 0; each < kCoordinators; ++each)
      ip(fmt::format("rule {} priority 1 ipproto tcp sport {} blackhole", split ? "add" : "del",
                     trio.config.members[each].etcd_peer_port));
    trio.split = split;
  };
  std::vector<double> times;
  for (unsigned round = 0; round < options.rounds; ++round) {
    set_split(true);
    std::this_thread::sleep_for(1500ms + 2000ms * round / options.rounds);
    set_split(false);
    const auto began = Clock::now();
    for (Coordinator each = 0; !etcd::Client(trio.config, each, each).has_quorum(50ms);
         each = (each + 1) % kCoordinators)
      std::this_thread::sleep_for(5ms);
    times.push_back(milliseconds_since(began));
    for (Coordinator each = 0; each < kCoordinators; ++each) {
      while (!etcd::Client(trio.config, each, each).has_quorum()) std::this_thread::sleep_for(50ms);
    }
  }
  fmt::print("ms to a quorum, median and worst: {:.0f} {:.0f}\n", quantile(times, 0.5), quantile(times, 1));
}

}  // namespace
}  // namespace gracetree::bench

int main(int count, char** words) try {
  using namespace gracetree::bench;
  CLI::App app("Times etcd as the coordinators run it");
  Options options;
  app.require_subcommand(1)->fallthrough();
  app.add_option("--etcd", options.program, "The program");
  app.add_option("--bytes", options.bytes, "Of each batch");
  app.add_option("--rate", options.rate, "The most commits a second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Of commits, in each round")->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber);
  app.add_subcommand("commit", "Latency, and the CPU time of the leader and a follower, for each commit")
      ->callback([&] { time_commits(options); })
      ->add_flag("--follower", options.follower, "Commit through a follower");
  auto* pipeline = app.add_subcommand("pipeline", "A record's wait for its commit, with several in flight");
  pipeline->callback([&] { time_records(options); });
  pipeline->add_option("--in-flight", options.in_flight, "The most commits at a time")
      ->check(CLI::Range(1, 16));
  pipeline->add_flag("--follower", options.follower, "Commit through a follower");
  app.add_subcommand("cold", "Restart all three")->callback([&] { time_cold_restarts(options); });
  app.add_subcommand("heal", "Split all three for 1.5 to 3.5 s; needs root")->callback([&] {
    time_heals(options);
  });
  CLI11_PARSE(app, count, words);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
