// Makes the domain "sample" in the given directory, as killed processes leave one. To store a release's
// sample, build this against that release's instrumented library, and pack the file with `tar -cJSf`.
//
// Every block holds an int, and each free's note repeats the number of its slot.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "gracetree/gracetree.hpp"
#include "host/os/steps.hpp"

namespace {

using namespace gracetree;

const char* fatal_step = "";

void die_at(const char* step) {
  fatal_step = step;
  host::step_hook = [](const char* reached) {
    if (std::strcmp(reached, fatal_step) == 0) raise(SIGKILL);
  };
}

void require(Status status) {
  if (status != Status::ok) std::abort();
}

Change noted(std::uint64_t slot) { return {.disposal = {.note = {slot, 7}}}; }

template <class Body>
void killed_process(const char* directory, Body body) {
  if (fork() == 0) {
    const Domain domain = Domain::open("sample", {.heap_bytes = 8 << 20,
                                                  .retired_limit = 1 << 20,
                                                  .max_processors = 8,
                                                  .directory = directory,
                                                  .housekeeping = false,
                                                  .on_free = [](const Free&) {}});
    Processor self(domain, "sample");
    body(self, reinterpret_cast<Slot*>(domain.region("slots", 8 * sizeof(Slot)).data()));
    raise(SIGKILL);
  }
  int status = 0;
  if (wait(&status) < 0 || !WIFSIGNALED(status) || WTERMSIG(status) != SIGKILL) std::abort();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const char* directory = argv[1];
  killed_process(directory, [](Processor& self, Slot* slots) {
    for (int i = 0; i < 8; ++i) require(self.replace(slots[i], self.make<int>(i)));
    require(self.replace(self.domain().root("root"), self.make<int>(42)));
    require(self.replace(slots[0], self.make<int>(10), noted(0)));
    require(self.synchronize());
    die_at("free.claimed");
    self.collect();
  });
  killed_process(directory, [](Processor& self, Slot* slots) {
    self.busy();
    const Draft loose = self.make<int>(-1);
    require(self.replace(slots[1], self.make<int>(11), noted(1)));
    require(self.replace(slots[2], self.make<int>(12), {.disposal = {.note = {2, 7}, .gate = 5}}));
    const int payload = 100;
    require(self.defer(std::as_bytes(std::span(&payload, 1)), {self.domain().kind("kind"), {100, 7}}));
    raise(SIGKILL);
  });
  killed_process(directory, [](Processor& self, Slot* slots) {
    const Ref unlinked = self.keep(self.make<int>(3));
    Draft child = self.make<int>(23);
    Change change = noted(3);
    change.also_publish = {&child, 1};
    change.also_retire = {&unlinked, 1};
    die_at("replace.swapped");
    require(self.replace(slots[3], self.make<int>(13), change));
  });
  killed_process(directory, [](Processor& self, Slot* slots) {
    die_at("replace.prepared");
    require(self.replace(slots[4], self.make<int>(14), noted(4)));
  });
  killed_process(directory, [](Processor& self, Slot* slots) {
    die_at("replace.swapped");
    require(self.erase(slots[5], slots[5].load(), noted(5)));
  });
  killed_process(directory, [](Processor& self, Slot* slots) {
    die_at("replace.prepared");
    require(self.erase(slots[6], slots[6].load(), noted(6)));
  });
}
