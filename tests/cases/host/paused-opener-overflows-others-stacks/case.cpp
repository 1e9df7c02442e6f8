// A process that vouches for a copied segment is paused while it gives the copy an identity. A second opens
// it too, on a thread with a 64 KiB stack. It may wait or throw Error, but must not crash.
#include <pthread.h>

#include "stepping.hpp"
using namespace gracetree;

static Options options;

int main() {
  options.max_processors = 8;
  options.heap_bytes = 64 << 20;
  options.directory = "/dev/shm/original";
  std::filesystem::create_directory(options.directory);
  Domain::open("copied", options);
  if (std::system("cp -a /dev/shm/original /dev/shm/copy") != 0) set_up_failed("cp");
  options.directory = "/dev/shm/copy";
  options.create = false;

  const pid_t first = spawn([] {
    wait_for_tracer();
    Domain::vouch("copied", Origin::copy, options);
  });
  if (!stopped(first) || !run_to_call(first, SYS_getrandom)) set_up_failed("the first opener was not paused");
  if (control()) resume(first);
  const long begin = now_us();
  const pid_t second = spawn([] {
    pthread_attr_t small;
    pthread_attr_init(&small);
    if (pthread_attr_setstacksize(&small, std::max<long>(64 << 10, PTHREAD_STACK_MIN)) != 0) _exit(2);
    pthread_t thread;
    pthread_create(
        &thread, &small,
        [](void*) -> void* {
          try {
            Domain::open("copied", options);
          } catch (const Error& error) {
            std::puts(error.what());
          }
          return nullptr;
        },
        nullptr);
    pthread_join(thread, nullptr);
  });
  int status = 0;
  if (!within(30s, [&] { return waitpid(second, &status, WNOHANG) == second; })) {
    resume(first);
    waitpid(second, &status, 0);
  }
  const double seconds = static_cast<double>(now_us() - begin) / 1e6;
  if (WIFSIGNALED(status)) {
    std::printf("BUG: the second opener died of signal %d after %.1f s in Domain::open\n", WTERMSIG(status),
                seconds);
    finish(true);
  }
  if (WEXITSTATUS(status) != 0) set_up_failed("the second opener");
  std::printf("right: Domain::open ended after %.1f s\n", seconds);
  finish(false);
}
