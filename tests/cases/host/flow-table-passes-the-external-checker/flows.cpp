// A flow table in several processes, which are killed at random under the external checker.
//
//   flows CHECKER KILLS [early]     `early` plants a bug: readers use a value after their section has ended
//
// The checker follows versions, but the map frees leaves. So a writer notes where the version that it
// replaces lies, and the version counts as freed with that leaf. Every freed block is then overwritten.
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <gracetree/map.hpp>
#include <random>
#include <thread>

#include "harness/runner/check_stream.hpp"

using namespace gracetree;
using namespace std::chrono_literals;
using check::Tag;

constexpr std::uint32_t kFlows = 60'000;
constexpr std::uint32_t kBurst = 32;
constexpr std::uint64_t kMostTags = 1 << 24;
// The first workers replace flows, each its own share. The next adds and erases others, so that leaves split
// and merge. The rest read.
constexpr unsigned kWriters = 2;
constexpr unsigned kWorkers = 5;

struct Flow {
  Tag tag;
  std::uint64_t answer;
};
using Flows = Map<std::uint64_t, Flow>;

struct Shared {
  std::atomic<bool> done;
  std::array<std::atomic<std::uint32_t>, kWriters> last_flow;
  std::array<std::atomic<std::uint64_t>, kFlows + kMostTags> replaced_at;  // offsets in the domain

  std::atomic<std::uint64_t>* place_of(Tag tag) {
    const auto number = static_cast<std::uint64_t>(tag);
    const std::uint64_t original = number ^ static_cast<std::uint64_t>(check::original_tag(0));
    return original < kFlows    ? &replaced_at[original]
           : number < kMostTags ? &replaced_at[kFlows + number]
                                : nullptr;
  }
};
auto& shared = *static_cast<Shared*>(
    mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));

Domain open_domain(const check::Channel& channel, bool keeps_house) {
  const auto on_free = [&channel](const Free& free) {
    thread_local check::Stream stream = channel.attach();
    for (std::size_t at = 0; at + sizeof(Tag) <= free.bytes.size(); at += sizeof(Tag)) {
      Tag tag{};
      std::memcpy(&tag, &free.bytes[at], sizeof tag);
      auto* const place = shared.place_of(tag);
      if (place == nullptr || *place != free.block.offset() + at) continue;
      stream.freed(tag);
      // A block of another size may later hold a key at this place, and the key may equal the tag.
      *place = 0;
    }
    std::ranges::fill(free.bytes, std::byte{0x5a});
  };
  return Domain::open(
      "flows",
      {.heap_bytes = 1 << 30, .housekeeping = keeps_house, .log_reports = false, .on_free = on_free});
}

struct Worker {
  const check::Channel& channel;
  unsigned number;
  Domain domain = open_domain(channel, true);
  Flows flows{domain, "flows"};
  Processor self{domain, "worker"};
  check::Stream stream = channel.attach(number);
  std::mt19937 random{std::random_device{}()};

  // Half of the traffic goes to a few flows.
  std::uint32_t pick() { return static_cast<std::uint32_t>(random() % (random() % 2 == 0 ? 64 : kFlows)); }

  void replace() {
    const std::uint32_t key = shared.last_flow[number] = pick() / kWriters * kWriters + number;
    const Flow fresh{channel.new_tag(), random() % 1000};
    if (shared.place_of(fresh.tag) == nullptr) return std::this_thread::sleep_for(1ms);
    Tag old_tag{};
    stream.wait_for_event_room(64);
    const Guard section(self);
    stream.replace_begins(key, fresh.tag, static_cast<std::uint32_t>(fresh.answer));
    const Status status = flows.update(self, key, [&](const Flow* old, Flow& next) {
      old_tag = old->tag;
      *shared.place_of(old_tag) =
          static_cast<std::uint64_t>(reinterpret_cast<const std::byte*>(old) - domain.base());
      next = fresh;
      return MapEdit::set;
    });
    if (status == Status::ok) return stream.replace_done(old_tag);
    if (old_tag != Tag::kNone) *shared.place_of(old_tag) = 0;
    stream.replace_refused();
  }

  void churn(std::uint64_t turn) {
    constexpr std::uint64_t kOthers = 400'000;
    const std::uint64_t key = kFlows + random() % kOthers;
    const bool grows = turn / kOthers % 2 == 0;
    std::ignore = grows ? flows.put(self, key, {Tag{kMostTags}, 0}) : flows.erase(self, key);
  }

  void read(bool leaves_early) {
    std::array<std::uint64_t, kBurst> keys{};
    std::array<const Flow*, kBurst> found{};
    std::ranges::generate(keys, [this] { return pick(); });
    stream.wait_for_room(kBurst);
    std::optional<Guard> section(self);
    stream.begin_section(kBurst);
    flows.find(self, keys, found);
    if (leaves_early) section.reset();
    if (random() % 256 == 0) std::this_thread::sleep_for(5ms);
    for (std::uint32_t i = 0; i < kBurst; ++i) {
      const Flow flow = found[i] != nullptr ? *found[i] : Flow{};
      stream.read(static_cast<std::uint32_t>(keys[i]), flow.tag, static_cast<std::uint32_t>(flow.answer));
    }
    stream.end_section();
  }
};

int main(int argc, char** argv) {
  check::Session session({.rules = kFlows, .streams = 64, .program = argv[1]});
  const check::Channel& channel = session.channel();
  const Domain domain = open_domain(channel, false);
  const Flows flows(domain, "flows");
  std::optional<Processor> self(std::in_place, domain, "supervisor");
  for (std::uint32_t key = 0; key < kFlows; ++key) {
    if (flows.put(*self, key, {check::original_tag(key), key}) != Status::ok) return 2;
  }

  const auto start = [&](unsigned number) {
    const pid_t child = fork();
    if (child != 0) return child;
    std::thread([&] {
      Worker worker{channel, number};
      for (std::uint64_t turn = std::random_device{}(); !shared.done; ++turn) {
        if (number < kWriters) worker.replace();
        if (number == kWriters) worker.churn(turn);
        if (number > kWriters) worker.read(argc > 3);
      }
      worker.domain.barrier();
    }).join();
    _exit(0);
  };
  std::array<pid_t, kWorkers> workers{};
  for (unsigned number = 0; number < kWorkers; ++number) workers[number] = start(number);

  std::mt19937 random{std::random_device{}()};
  for (int kills = std::stoi(argv[2]); kills > 0; --kills) {
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 60'000));
    const auto number = static_cast<unsigned>(random() % kWorkers);
    const pid_t victim = workers[number];
    int status = 0;
    kill(victim, SIGSTOP);
    if (waitpid(victim, &status, WUNTRACED) != victim || !WIFSTOPPED(status)) return 2;
    // A writer that has noted a version and not yet replaced it is still in its section, so no free saw the
    // note.
    if (number < kWriters) *shared.place_of(flows.get(*self, shared.last_flow[number])->tag) = 0;
    session.process_dying(victim);
    kill(victim, SIGKILL);
    waitpid(victim, &status, 0);
    session.process_dead(victim);
    workers[number] = start(number);
  }

  shared.done = true;
  for (const pid_t worker : workers) {
    int status = 0;
    if (waitpid(worker, &status, 0) != worker || status != 0) return 2;
    session.process_dying(worker);
    session.process_dead(worker);
  }
  check::Stream stream = channel.attach();
  for (std::uint32_t key = 0; key < kFlows; ++key) {
    const Tag tag = flows.get(*self, key)->tag;
    if (tag != check::original_tag(key)) stream.still_live(tag);
  }
  const check::Verdict verdict = session.finish();
  for (const std::string& finding : verdict.findings) std::fprintf(stderr, "%s\n", finding.c_str());
  std::printf(
      R"({"reads": %lu, "replaced": %lu, "faults": {"violations": %lu, "wrong": %lu, "lost": %lu, "repeated": %lu}})"
      "\n",
      verdict.reads, verdict.accepted, verdict.violations, verdict.wrong_answers, verdict.lost,
      verdict.repeated);
  std::fflush(stdout);
  _exit(0);
}
