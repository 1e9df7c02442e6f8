#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using classifier::Table;

static bool is_refused(const char* what, const auto& call) try {
  call();
  std::printf("BUG: %s\n", what);
  return false;
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return true;
}

int main(int, char** words) {
  const Domain domain = Domain::open(words[1], {.directory = words[2]});
  if (!is_refused("a table was made without the program's word", [&] { Table::create(domain); })) return 1;
  if (Table::open(domain) || Table::open_own(domain)) return 1;
  Table::create_own(domain);
  const bool right = is_refused("it stands in for the cluster's", [&] { Table::open(domain); }) &&
                     is_refused("it stands in for `main`", [&] { Table::open(domain, "main"); }) &&
                     Table::open_own(domain);
  return right ? 0 : 1;
}
