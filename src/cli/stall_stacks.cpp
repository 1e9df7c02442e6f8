#include "cli/stall_stacks.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/thread_stack.hpp"
#include "observe/json.hpp"
#include "observe/text.hpp"

namespace gracetree::cli {
namespace {

// When a whole process stalls, its thousands of stacks would tell no more than the first few.
constexpr std::size_t kMostWaiting = 16;

struct Stack {
  std::vector<Frame> frames;
  std::string failure;
};

Stack stack_for(const Domain& domain, const Report& stall) try {
  if (stall.thread == 0) return {{}, "it is in a pid namespace that this process cannot see"};
  const auto is_stalled = [&] {
    return std::ranges::any_of(domain.snapshot().processors, [&](const ProcessorInfo& processor) {
      return processor.process == stall.process && processor.thread == stall.thread && processor.in_section &&
             processor.held_for.count() > 0;
    });
  };
  return {stack_of(stall.process, stall.thread, is_stalled), {}};
} catch (const std::runtime_error& error) {
  return {{}, error.what()};
}

std::string readable_text(const Report& stall, const Stack& stack) {
  const std::string who = fmt::format("\"{}\" (process {}, thread {})", observe::printable(stall.name),
                                      stall.process, stall.thread);
  if (stack.frames.empty()) return fmt::format("no stack of {}: {}", who, stack.failure);
  std::string text = fmt::format("stack of {}:", who);
  for (const auto& [function, file, offset] : stack.frames) {
    text += fmt::format("\n  {} at {}+{:#x}", function.empty() ? "?" : observe::printable(function),
                        observe::printable(file), offset);
  }
  return text;
}

std::string json_text(const Report& stall, const Stack& stack) {
  using observe::valid_utf8;
  auto frames = nlohmann::ordered_json::array();
  for (const auto& [function, file, offset] : stack.frames)
    frames.push_back({{"function", valid_utf8(function)}, {"file", valid_utf8(file)}, {"offset", offset}});
  return nlohmann::ordered_json{{"kind", "stack"},          {"name", valid_utf8(stall.name)},
                                {"process", stall.process}, {"thread", stall.thread},
                                {"frames", frames},         {"failure", stack.failure}}
      .dump();
}

}  // namespace

void StallStacks::add(const Report& report) {
  const std::lock_guard lock(mutex_);
  if (report.kind == ReportKind::stall && waiting_.size() < kMostWaiting) waiting_.push_back(report);
}

std::vector<std::string> StallStacks::take(const Domain& domain, bool json) {
  std::vector<Report> stalls;
  {
    const std::lock_guard lock(mutex_);
    stalls.swap(waiting_);
  }
  std::vector<std::string> texts;
  for (const Report& stall : stalls) {
    const Stack stack = stack_for(domain, stall);
    texts.push_back(json ? json_text(stall, stack) : readable_text(stall, stack));
  }
  return texts;
}

}  // namespace gracetree::cli
