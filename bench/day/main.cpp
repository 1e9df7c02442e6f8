// The clients of bench/day/run. They use only the public headers, so they build against any installed
// release.
#include <iostream>
#include <vector>

#include "records.hpp"

int main(int argc, char** argv) try {
  using namespace gracetree::day;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 5)
    throw std::invalid_argument(
        "usage: read|crowd|write|burst|shift|judge|delay FOLDER TABLES RULES WORD...");
  const Shape shape{words[1], static_cast<unsigned>(std::stoul(words[2])),
                    static_cast<std::uint32_t>(std::stoul(words[3]))};
  const auto rest = std::span(words).subspan(4);
  if (words[0] == "read") return run_reader(shape, rest);
  if (words[0] == "crowd") return run_crowd(shape, rest);
  if (words[0] == "write") return run_writer(shape, rest);
  if (words[0] == "burst") return run_burst(shape, rest);
  if (words[0] == "shift") return run_shift(shape, rest);
  if (words[0] == "judge") return run_judge(shape, rest);
  if (words[0] == "delay") return run_delay(rest);
  throw std::invalid_argument(words[0] + " is not a command");
} catch (const std::exception& error) {
  std::cerr << "day: " << error.what() << '\n';
  return 2;
}
