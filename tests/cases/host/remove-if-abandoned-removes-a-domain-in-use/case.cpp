// Usage: case (make | clean | restart | look). `restart` starts afresh: it removes the domain, makes it
// again, and stays.
#include <unistd.h>

#include <cstdio>
#include <gracetree/gracetree.hpp>
#include <string>

using namespace gracetree;

int main(int, char** argv) try {
  const std::string mode = argv[1];
  if (mode == "clean") return puts(Domain::remove_if_abandoned("rules") ? "removed" : "kept") < 0;
  if (mode == "restart") Domain::remove("rules");
  const Domain domain = Domain::open("rules", {.create = mode != "look"});
  if (mode != "restart") return 0;
  fclose(fopen("serving", "w"));
  for (;;) pause();
} catch (const Error& error) {
  puts(error.what());
  return 1;
}
