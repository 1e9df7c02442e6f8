// The domain's only place belongs to a second thread that has called exec. The next program to ask for a
// place finds that thread dead, and is killed some instructions later. A third must still get the place.
#include "stepping.hpp"
using namespace gracetree;

int main() {
  Options options;
  options.max_processors = 1;
  options.heap_bytes = 64 << 20;
  options.housekeeping = options.log_reports = false;
  const Domain domain = Domain::open("places", options);
  for (int steps = 0; steps < 240; steps += 3) {
    const pid_t holder = spawn([&] {
      const Domain own = Domain::open("places", options);
      std::thread([&] {
        Processor self(own, "execs");
        execlp("true", "true", nullptr);
      }).join();
    });
    waitpid(holder, nullptr, 0);
    const pid_t finder = spawn([&] {
      const Domain own = Domain::open("places", options);
      wait_for_tracer();
      Processor self(own, "finder");
    });
    if (!stopped(finder)) set_up_failed("the finder did not start");
    // It asks the kernel whether the thread still exists.
    bool running = run_to_call(finder, SYS_tgkill);
    for (int i = 0; running && i < steps; ++i) running = step(finder);
    if (running && control()) {
      resume(finder);
      waitpid(finder, nullptr, 0);
    } else if (running) {
      end_all({finder});
    }
    const auto joins = [&] {
      try {
        Processor self(domain, "next");
        return true;
      } catch (const Error&) {
        return false;
      }
    };
    if (joins()) continue;
    Options keeping = options;
    keeping.housekeeping = true;
    const Domain kept = Domain::open("places", keeping);
    if (within(10s, joins)) continue;
    std::printf(
        "BUG: after a kill %d instructions past the proof, the domain lists %zu processors of 1, and is full "
        "for good\n",
        steps, domain.snapshot().processors.size());
    finish(true);
  }
  std::puts("right: the place came free each time");
  finish(false);
}
