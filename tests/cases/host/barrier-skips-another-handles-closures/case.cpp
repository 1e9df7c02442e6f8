// Two parts of one program each open the domain. One defers a closure, and the other calls barrier().
#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;

int main() {
  const char* control = getenv("CONTROL");
  const Domain library = Domain::open("two");
  const Domain program = control != nullptr && strcmp(control, "1") == 0 ? library : Domain::open("two");
  std::atomic<bool> reading{false}, ran{false};
  std::jthread reader([&] {
    Processor self(library, "reader");
    const Guard guard(self);
    reading = true;
    std::this_thread::sleep_for(500ms);
  });
  while (!reading) std::this_thread::yield();
  if (library.defer([&] { ran = true; }) != Status::ok) return 2;
  if (program.barrier() != Status::ok) return 2;
  const bool in_time = ran;
  reader.join();
  library.barrier();
  puts(in_time ? "barrier() waited for the closure"
               : "barrier() gave ok before this process's closure had run, or its grace period had ended");
  return in_time ? 0 : 1;
}
