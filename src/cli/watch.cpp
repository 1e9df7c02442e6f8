// `gracetree watch`: a process that only keeps house, so that readers are named even when theirs is stopped.
#include <iostream>
#include <memory>

#include "cli/command.hpp"
#include "cli/stall_stacks.hpp"
#include "cli/stop_signals.hpp"
#include "gracetree/domain.hpp"
#include "host/segment/segment.hpp"
#include "observe/json.hpp"

namespace gracetree::cli {
namespace {

struct WatchArguments {
  std::string domain;
  Options options;
  bool json = false;
  bool wait = false;
  // Shows where a stalled reader is. It is off because it pauses that reader, which can fail one of its
  // system calls with EINTR. Turn it on to find the cause of stalls; see
  // journal/stacks-of-stalled-readers.md.
  bool stacks = false;
};

bool exists(const WatchArguments& arguments) {
  host::Segment::path_of(arguments.domain, arguments.options.directory);  // refuses a name that cannot exist
  const auto segments = Domain::list(arguments.options.directory);
  return std::ranges::find(segments, arguments.domain, &SegmentInfo::name) != segments.end();
}

void watch(const WatchArguments& arguments) {
  const StopSignals stop;
  while (arguments.wait && !exists(arguments)) {
    if (stop.wait_for(std::chrono::milliseconds{100}) != 0) return;
  }
  Options options = arguments.options;
  options.create = false;  // or its limits would be this command's, and not the application's
  options.log_reports = false;
  std::mutex printing;
  const auto print = [&](const std::string& text) {
    const std::lock_guard lock(printing);
    std::cout << text << std::endl;
  };
  StallStacks stacks;
  options.on_report = [&](const Report& report) {
    print(arguments.json ? observe::json_text(report) : to_string(report));
    if (arguments.stacks) stacks.add(report);
  };
  const Domain domain = Domain::open(arguments.domain, options);
  if (!arguments.stacks) {
    stop.wait();
    return;
  }
  while (stop.wait_for(std::chrono::milliseconds{50}) == 0) {
    for (const std::string& text : stacks.take(domain, arguments.json)) print(text);
  }
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<WatchArguments>();
  auto* command = app.add_subcommand("watch", "Keep house for a domain and print its reports, until stopped");
  command->add_option("domain", arguments->domain, "The domain's name")->required();
  command->add_option("--directory", arguments->options.directory, "Where its segment is")
      ->capture_default_str();
  command
      ->add_option("--cores", arguments->options.housekeeping_cores, "The cores to keep house on, as 0,1,2")
      ->delimiter(',');
  command->add_flag("!--no-frees", arguments->options.runs_frees, "Leave heap frees to the other processes");
  command->add_flag("--group-access", arguments->options.group_access, "Trust a segment that a group shares");
  command->add_flag("--wait", arguments->wait, "Wait for the domain to be created");
  command->add_flag("--stacks", arguments->stacks,
                    "Pause each stalled reader for a moment, and print its stack");
  command->add_flag("--json", arguments->json, "Print each report as one line of JSON");
  command->callback([arguments] { watch(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
