// gracetree-check: follows one stream to its end and prints the verdict as a line of JSON.
// Exit 0: every promise held; 1: one broke; 2: the stream is unusable.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <iostream>
#include <thread>

#include "input.hpp"
#include "judge.hpp"

namespace {

int check(const std::string& path) {
  // Waiting for more to arrive is cheaper than pulling the lines that producers are still writing.
  constexpr std::uint64_t kBusyLap = 1024;
  const pid_t parent = getppid();
  checker::Input input(path);
  checker::Judge judge(input);
  auto nap = std::chrono::microseconds(200);
  while (!judge.finished()) {
    const std::uint64_t work = judge.lap();
    if (getppid() != parent) throw std::runtime_error("the run ended without finishing its stream");
    nap = std::clamp(work == 0 ? nap * 2 : nap / 2, std::chrono::microseconds(200),
                     std::chrono::microseconds(3200));
    if (work < kBusyLap) std::this_thread::sleep_for(nap);
  }
  std::cout << nlohmann::json(judge.verdict()) << std::endl;
  return judge.verdict().ok() ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Checks a run of gracetree from its stream of reads, retirements and frees");
  std::string path;
  app.add_option("stream", path, "The stream's shared memory")->required();
  try {
    app.parse(argc, argv);
    // In the run's session it would get Ctrl-C before giving its verdict, and the scheduler could group it
    // with thousands of readers.
    setsid();
    return check(path);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    std::cerr << "gracetree-check: " << error.what() << '\n';
    return 2;
  }
}
