// case DOMAIN DIRECTORY: a one-host program with a table of its own.
#include <cstdio>
#include <gracetree/classifier.hpp>
using namespace gracetree;
int main(int, char** words) try {
  const Domain domain = Domain::open(words[1], {.directory = words[2]});
  classifier::Table::create(domain);
  std::puts("made a table");
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return 1;
}
