// `gracetree top`: the status page, redrawn with rates.
#include <sys/ioctl.h>
#include <unistd.h>

#include <iostream>
#include <memory>
#include <sstream>

#include "cli/command.hpp"
#include "cli/status_target.hpp"
#include "cli/stop_signals.hpp"
#include "observe/text.hpp"

namespace gracetree::cli {
namespace {

struct TopArguments {
  StatusTarget target;
  double interval_seconds = 1;
  unsigned count = 0;
};

// On a terminal, overwrites the screen with as much as fits. Elsewhere, appends.
void draw(const std::string& page) {
  winsize window{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) != 0 || window.ws_row == 0) {
    std::cout << page << std::endl;
    return;
  }
  constexpr std::string_view kHomeAndStopWrapping = "\x1b[H\x1b[?7l";
  constexpr std::string_view kClearLine = "\x1b[2K";
  constexpr std::string_view kClearBelowAndWrap = "\x1b[J\x1b[?7h";
  std::istringstream lines(page);
  std::ostringstream screen;
  screen << kHomeAndStopWrapping;
  std::string line;
  for (unsigned row = 1; row < window.ws_row && std::getline(lines, line); ++row)
    screen << kClearLine << line << '\n';
  std::cout << screen.str() << kClearBelowAndWrap << std::flush;
}

void top(const TopArguments& arguments) {
  const StopSignals stop;
  const auto interval = std::chrono::round<std::chrono::milliseconds>(
      std::chrono::duration<double>(arguments.interval_seconds));
  std::optional<observe::Sample> earlier;
  unsigned drawn = 0;
  do {
    observe::Sample sample = arguments.target.sample();
    draw(observe::readable_text(sample, earlier ? &*earlier : nullptr));
    earlier = std::move(sample);
  } while (++drawn != arguments.count && stop.wait_for(interval) == 0);
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<TopArguments>();
  auto* command = app.add_subcommand("top", "Show the status live, with rates, until Ctrl-C");
  arguments->target.add_to(*command);
  command->add_option("--interval", arguments->interval_seconds, "Seconds between pages")
      ->check(CLI::Range(0.01, 3600.0))
      ->capture_default_str();
  command->add_option("--count", arguments->count, "Stop after this many pages");
  command->callback([arguments] { top(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
