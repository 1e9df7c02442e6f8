// case MODE: uses up the process's private memory under RLIMIT_DATA, and then uses a domain that is long
// open. Exits with 1 if the work of that mode is not done.
#include <malloc.h>
#include <sys/resource.h>

#include "case.hpp"
using namespace gracetree;

namespace {

constexpr auto kPatience = 20s;
constexpr int kHandles = 70;  // more than a barrier takes at a time
void* volatile kept;

void limit_data(rlim_t bytes) {
  const rlimit limit{bytes, RLIM_INFINITY};
  if (setrlimit(RLIMIT_DATA, &limit) != 0) set_up_failed("setrlimit");
}

void use_up_memory() {
  usleep(300000);
  if (control()) return;
  limit_data(1 << 20);
  for (std::size_t bytes = 1 << 16; bytes >= 8; bytes = bytes > 1100 ? bytes / 2 : bytes - 8) {
    while (void* const block = std::malloc(bytes)) kept = block;
  }
}

template <class Done>
bool comes_true(Done done) {
  for (const long begin = now_us(); !done(); usleep(1000)) {
    if (now_us() - begin > kPatience / 1us) return false;
  }
  return true;
}

bool write_blocks(const Domain& domain, Processor& self) {
  Slot& slot = domain.root("slot");
  {
    Processor earlier(domain, "takes a span");
    if (earlier.replace(slot, earlier.make<long>(0)) != Status::ok) set_up_failed("replace");
  }
  use_up_memory();
  // A new span may be refused, since the control group's limit cannot be read.
  if (const Status status = self.replace(slot, self.allocate(1000));
      status != Status::ok && status != Status::memory_full)
    return false;
  for (long value = 0; value < 2000; ++value) {
    if (self.replace(slot, self.make<long>(value)) != Status::ok) return false;
  }
  return *domain.get<long>(slot.load()) == 1999;
}

bool defer_closures(const Domain& domain, Processor& self) {
  std::atomic<int> ran{0};
  int accepted = 0;
  self.lock();
  use_up_memory();
  for (int i = 0; i < 100; ++i) accepted += domain.defer([&ran] { ++ran; }) == Status::ok;
  self.unlock();
  limit_data(RLIM_INFINITY);
  return domain.barrier(kPatience) == Status::ok && ran == accepted;
}

bool await_a_free(const Domain& domain, Processor& self) {
  self.lock();
  if (self.retire(self.keep(self.make<long>(1))) != Status::ok) set_up_failed("retire");
  use_up_memory();
  self.unlock();
  return domain.barrier(kPatience) == Status::ok;
}

// Each handle has a round that waits for the section, and another that has yet to be taken.
bool await_closures(const std::vector<Domain>& handles, Processor& self) {
  static std::atomic<std::size_t> ran{0};
  self.lock();
  for (int round = 0; round < 2; ++round) {
    for (const Domain& handle : handles) {
      const auto closure = [is_last = &handle == &handles.back()] {
        if (is_last) usleep(300000);
        ++ran;
      };
      if (handle.defer(closure) != Status::ok) set_up_failed("defer");
    }
    usleep(100000);
  }
  use_up_memory();
  self.unlock();
  return handles.front().barrier(kPatience) == Status::ok && ran == 2 * handles.size();
}

}  // namespace

int main(int, char** words) {
  mallopt(M_ARENA_MAX, 1);  // so that no thread has room left over
  const std::string mode = words[1];
  Options options{.heap_bytes = 64 << 20, .retired_limit = 1 << 20, .max_processors = 8};
  Options quiet = options;
  quiet.housekeeping = false;
  auto& go = shared<std::atomic<bool>>();
  auto& acted = shared<std::atomic<bool>>();
  const pid_t other = spawn([&] {
    const Domain domain = Domain::open(mode, quiet);
    Processor self(domain, "another process's thread");
    while (!go) usleep(1000);
    if (mode == "stall") self.lock();
    if (mode == "frees") std::ignore = self.retire(self.keep(self.make<long>(1)));
    acted = true;
    pause();
  });
  std::atomic<int> stalls{0};
  options.on_report = [&stalls](const Report& report) { stalls += report.kind == ReportKind::stall; };
  std::vector handles{Domain::open(mode, options)};
  while (mode == "handles" && handles.size() < kHandles) handles.push_back(Domain::open(mode, quiet));
  const Domain& domain = handles.front();
  Processor self(domain, "main");

  bool done = false;
  if (mode == "write") done = write_blocks(domain, self);
  if (mode == "defer") done = defer_closures(domain, self);
  if (mode == "barrier") done = await_a_free(domain, self);
  if (mode == "closures" || mode == "handles") done = await_closures(handles, self);
  if (mode == "stall" || mode == "frees") {
    use_up_memory();
    go = true;
    done = comes_true([&] { return acted.load(); });
    sleep(3);
  }
  if (mode == "frees") done = done && domain.barrier(kPatience) == Status::ok;
  limit_data(RLIM_INFINITY);
  if (mode == "stall") done = done && comes_true([&] { return stalls != 0; });
  end_all({other});
  finish(!done);
}
