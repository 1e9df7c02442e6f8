// Two writers and two readers share a flow table, each in a process of its own, and are killed and paused at
// random.
//
// Each flow has one writer, which raises its version and records each that the map has confirmed. A reader
// must never see an older one, or a value that changes while its section is open. Every free overwrites its
// block.
#include "case.hpp"

#include <gracetree/map.hpp>
#include <random>
using namespace gracetree;

constexpr std::uint64_t kFlows = 400'000;
constexpr std::uint64_t kWriters = 2;

struct Flow {
  std::uint64_t key;
  std::uint64_t version;
  bool operator==(const Flow&) const = default;
};
using Flows = Map<std::uint64_t, Flow>;

struct Record {
  std::array<std::atomic<std::uint64_t>, kFlows> confirmed;
  std::atomic<std::uint64_t> changes, lookups, violations;
};

static Domain open_domain() {
  return Domain::open("flows", {.log_reports = false, .on_free = [](const Free& free) {
                                  std::ranges::fill(free.bytes, std::byte{0xDD});
                                }});
}

// Passing flows come and go, so that leaves merge as well as split.
static void write(Record& record, std::uint64_t writer) {
  Processor self(open_domain(), "writer");
  const Flows flows(self.domain(), "flows");
  for (std::mt19937_64 random(getpid());; ++record.changes) {
    const std::uint64_t key = random() % (kFlows / kWriters) * kWriters + writer;
    std::uint64_t version = 0;
    const Status status = flows.update(self, key, [&](const Flow* old, Flow& fresh) {
      fresh = {key, version = (old != nullptr ? old->version : 0) + 1};
      return MapEdit::set;
    });
    if (status == Status::ok) record.violations += record.confirmed[key].exchange(version) >= version;
    std::ignore =
        now_us() / 2'000'000 % 2 == 0 ? flows.put(self, kFlows + key, {}) : flows.erase(self, kFlows + key);
  }
}

static void read(Record& record) {
  Processor self(open_domain(), "reader");
  const Flows flows(self.domain(), "flows");
  std::array<std::uint64_t, 32> keys{}, least{};
  std::array<const Flow*, keys.size()> found{};
  std::array<Flow, keys.size()> seen{};
  self.busy();
  for (std::mt19937_64 random(getpid());; record.lookups += keys.size(), self.quiescent()) {
    for (std::size_t i = 0; i < keys.size(); ++i) least[i] = record.confirmed[keys[i] = random() % kFlows];
    flows.find(self, keys, found);
    for (std::size_t i = 0; i < keys.size(); ++i)
      seen[i] = found[i] != nullptr ? *found[i] : Flow{keys[i], 0};
    if (random() % 1000 == 0) usleep(2000);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      std::atomic_signal_fence(std::memory_order_seq_cst);
      record.violations += seen[i].key != keys[i] || seen[i].version < least[i] ||
                           (found[i] != nullptr && *found[i] != seen[i]);
    }
  }
}

int main() {
  Record& record = shared<Record>();
  const auto start = [&](std::uint64_t role) {
    return spawn([&] { role < kWriters ? write(record, role) : read(record); });
  };
  std::vector children{start(0), start(1), start(2), start(3)};
  std::mt19937 random(1);
  int kills = 0;
  for (; kills < 300 || record.changes < 2 * kFlows; ++kills) {
    const pid_t paused = children[random() % children.size()];
    kill(paused, SIGSTOP);
    usleep(random() % 20'000);
    kill(paused, SIGCONT);
    usleep(random() % 20'000);
    const std::size_t role = random() % children.size();
    record.violations += waitpid(children[role], nullptr, WNOHANG) != 0;  // It has crashed.
    end_all({children[role]});
    children[role] = start(role);
  }
  end_all(children);

  Processor self(open_domain(), "auditor");
  const Flows flows(self.domain(), "flows");
  for (std::uint64_t key = 0; key < kFlows; ++key)
    record.violations += flows.get(self, key).value_or(Flow{}).version < record.confirmed[key];
  flows.for_each(self, [&](std::uint64_t key, const Flow&) {
    record.violations += flows.erase(self, key) != Status::ok;
  });
  for (int wait = 0; wait < 300 && self.domain().census().bytes != 0; ++wait) usleep(100'000);
  const std::uint64_t leaked = self.domain().census().bytes;
  std::printf("%d kills, %lu changes and %lu lookups: %lu violations, and %lu bytes leaked\n", kills,
              +record.changes, +record.lookups, +record.violations, leaked);
  finish(record.violations != 0 || leaked != 0);
}
