// A process is killed inside a handler while the file system under the segment is full. The free was
// accepted, and another process has registered its kind, so it must run there.
#include <fcntl.h>
#include <sys/mount.h>

#include "stepping.hpp"
using namespace gracetree;

int main() {
  std::filesystem::create_directory("small");
  if (mount("small", "small", "tmpfs", 0, "size=64M,mode=700") != 0) set_up_failed("mount");
  Options options;
  options.directory = "small";
  options.max_processors = 128;
  auto& entered = shared<std::atomic<bool>>();
  const pid_t first = spawn([&] {
    const Domain own = Domain::open("full", options);
    own.register_kind("file", {.run = [&](const Free&) {
                        for (entered = true;;) pause();
                      }});
    for (;;) pause();
  });
  const Domain domain = Domain::open("full", options);
  Processor writer(domain, "writer");
  Processor newcomer(domain, "newcomer");
  Slot& slot = domain.root("slot");
  if (writer.replace(slot, writer.allocate(64)) != Status::ok) set_up_failed("replace");
  if (writer.retire(writer.keep(writer.allocate(64)), {.kind = domain.kind("file")}) != Status::ok)
    set_up_failed("retire");
  if (!within(5s, [&] { return entered.load(); })) set_up_failed("the handler did not start");
  std::atomic<bool> ran{false};
  domain.register_kind("file", {.run = [&](const Free&) { ran = true; }});
  usleep(300'000);
  std::vector<std::pair<Processor*, Ref>> others;
  for (int i = 0; i < 100; ++i)
    others.emplace_back(new Processor(domain, "other"), writer.keep(writer.allocate(64)));

  if (!control()) {
    const int filler = open("small/filler", O_WRONLY | O_CREAT, 0600);
    for (const char page[4096] = {}; write(filler, page, sizeof page) > 0;) {
    }
    close(filler);
  }
  // Other writers each retire a block, if they are let, and stay idle.
  int accepted = 0;
  for (const auto& [other, block] : others) accepted += other->retire(block) == Status::ok ? 1 : 0;
  std::printf("%d of 100 other writers could retire a block\n", accepted);
  usleep(300'000);
  end_all({first});
  if (within(10s, [&] { return ran.load(); })) {
    std::puts("right: the free ran in the second process");
    finish(false);
  }
  const std::string barrier(to_string(domain.barrier(1s)));
  const std::string erase(to_string(newcomer.erase(slot, slot.load())));
  const unsigned long pending = domain.counters().pending_frees;
  unlink("small/filler");
  std::printf(
      "BUG: the free had not run 10 s after the kill (barrier: %s; pending_frees: %lu; a new writer's erase: "
      "%s); %s\n",
      barrier.c_str(), pending, erase.c_str(),
      within(3s, [&] { return ran.load(); }) ? "it ran once there was room" : "it never ran");
  finish(true);
}
