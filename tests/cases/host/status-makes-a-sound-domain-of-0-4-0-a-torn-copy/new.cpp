#include <cstdio>
#include <gracetree/gracetree.hpp>
using namespace gracetree;
int main() try {
  const Domain domain = Domain::open("rules", {.create = false, .log_reports = false});
  return std::printf("it holds %ld\n", *domain.get<long>(domain.root("r").load())) < 0;
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return 3;
}
