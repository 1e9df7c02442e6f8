// The program whose system calls run.py makes fail. Its tally is a file that is mapped before any of them.
//
//   probe use DIRECTORY       opens the domain and does a bit of everything, noting what was accepted
//   probe read DIRECTORY      holds a section until its input ends; fails if its block was freed meanwhile
//   probe verify DIRECTORY    fails unless all that was accepted is there, and every free has run once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "gracetree/gracetree.hpp"

namespace {

using namespace gracetree;
using namespace std::chrono_literals;

struct Tally {
  int value;  // the last that was accepted into the slot
  int owned;
  std::array<std::atomic<int>, 64> accepted;  // by the number in a free's note
  std::array<std::atomic<int>, 64> freed;
  std::atomic<int> numbers;
};

Tally* tally;

void expect(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "wrong: %s\n", what);
  _exit(1);
}

Domain open_domain(const char* directory, bool housekeeping) {
  return Domain::open(
      "probe", {.heap_bytes = 32 << 20,
                .retired_limit = 1 << 20,
                .max_processors = 8,
                .directory = directory,
                .housekeeping = housekeeping,
                .log_reports = false,
                .on_free = [](const Free& free) { tally->freed[free.note[0]] += free.adopted ? 0 : 1; }});
}

template <class Retire>
bool noted(Retire retire, Kind kind = Kind::heap) {
  const auto number = static_cast<std::uint64_t>(++tally->numbers);
  return (tally->accepted[number] = retire(Disposal{kind, {number}}) == Status::ok ? 1 : 0) != 0;
}

// A set-up call may throw Error, and may then be repeated.
template <class Call>
void attempt(Call call) {
  for (int tries = 0; tries < 2; ++tries) {
    try {
      return call();
    } catch (const Error&) {
      continue;
    }
  }
}

void use(const Domain& domain) {
  Processor self(domain, "writer");
  Slot& slot = domain.root("value");
  attempt([&] { tally->owned |= domain.set_owner(std::nullopt, {"probe"}) ? 1 : 0; });
  attempt([&] { domain.region("region", 100'000)[99'999] = std::byte{1}; });
  attempt([&] { domain.reserve(2 << 20); });
  for (int i = 0; i < 3; ++i) {
    const auto replace = [&](Disposal disposal) {
      return self.replace(slot, self.make<int>(tally->value + 1), {disposal});
    };
    if (slot.load() ? noted(replace) : replace({}) == Status::ok) ++tally->value;
  }
  attempt([&] { domain.register_kind("kind", {.run = [](const Free&) {}}); });
  noted([&](Disposal disposal) { return self.defer({}, disposal); }, domain.kind("kind"));
  Draft root = self.allocate(16);
  if (Structure structure{}; self.begin_structure(root, structure) == Status::ok) {
    if (const Block extent = Builder(self, structure).add_extent(3 << 20)) {
      expect(*extent.as<int>() == 0, "an extent is not zeroed");
      *extent.as<int>() = 1;
    }
  }
  root = {};
  self.barrier(20ms);
}

void read(const Domain& domain) {
  Processor self(domain, "reader");
  const Guard guard(self);
  const int before = tally->numbers;
  std::puts("reading");
  std::fflush(stdout);
  std::getchar();
  for (int number = before + 1; number <= tally->numbers; ++number)
    expect(tally->freed[number] == 0, "a free passed a live reader");
}

void verify(const Domain& domain) {
  const int* value = domain.get<int>(domain.root("value").load());
  expect((value != nullptr ? *value : 0) == tally->value, "the slot lacks the last accepted value");
  expect(domain.owner().has_value() == (tally->owned != 0), "the owner is not as set_owner() said");
  use(domain);
  expect(tally->accepted[tally->numbers] == 1 && tally->owned == 1, "the domain no longer takes writes");
  expect(domain.barrier(20s) == Status::ok, "frees do not flow");
  for (int i = 0; i < 2000 && domain.census().bytes != 16; ++i) std::this_thread::sleep_for(10ms);
  expect(domain.census().bytes == 16, "blocks are leaked");
  for (int number = 1; number <= tally->numbers; ++number)
    expect(tally->freed[number] == tally->accepted[number], "a free was lost or repeated");
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const std::string command = argv[1];
  const int file = open((std::string(argv[2]) + "/tally").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  expect(ftruncate(file, sizeof(Tally)) == 0, "cannot make the tally");
  tally = static_cast<Tally*>(mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  Domain::anonymous(
      {.heap_bytes = 1, .max_processors = 1, .housekeeping = false});  // hwloc's calls are its own affair
  getppid();                                                           // failures begin here
  if (command == "use") attempt([&] { use(open_domain(argv[2], true)); });
  if (command == "read") read(open_domain(argv[2], false));
  if (command == "verify") verify(open_domain(argv[2], true));
  _exit(0);
}
