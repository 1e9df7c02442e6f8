// A worker with a pending pthread_cancel() makes one call, and must be cancelled only at its own next
// cancellation point.
#include <pthread.h>

#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <string>

using namespace gracetree;
static std::string call;
static bool returned;

static void* work(void* argument) {
  const Domain& domain = *static_cast<Domain*>(argument);
  Processor self(domain, "worker");
  constexpr std::size_t kBytes = std::size_t{512} << 20;
  const char* control = getenv("CONTROL");
  if (control == nullptr || strcmp(control, "1") != 0) pthread_cancel(pthread_self());
  if (call == "allocate_extent" && !self.allocate_extent(kBytes)) exit(2);
  if (call == "reserve") domain.reserve(kBytes);
  if (call == "region") domain.region("index", kBytes);
  if (call == "list") Domain::list();
  if (call == "remove_if_abandoned") Domain::remove_if_abandoned("cancel");
  returned = true;
  pthread_testcancel();
  return nullptr;
}

int main(int, char** argv) {
  call = argv[1];
  Domain::remove("cancel");
  Domain domain = Domain::open("cancel");
  pthread_t worker;
  if (pthread_create(&worker, nullptr, work, &domain) != 0) return 2;
  pthread_join(worker, nullptr);
  Domain::remove("cancel");
  return returned ? 0 : 1;
}
