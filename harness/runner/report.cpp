#include "harness/runner/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "harness/runner/units.hpp"

namespace gracetree::workload {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kLeastAcceptedShare = 0.95;
constexpr std::size_t kMostLinesListed = 12;

Json to_json(const Percentiles& value) {
  return {{"p50", value.p50}, {"p99", value.p99}, {"p999", value.p999}, {"max", value.max}};
}

Json to_json(const PhaseReport& phase) {
  Json json = {{"name", phase.name},
               {"reads_per_second", std::llround(phase.reads_per_second)},
               {"replaces_per_second", std::llround(phase.replaces_per_second)},
               {"replaces_refused", phase.replaces_refused},
               {"retire_to_free_us", to_json(phase.retire_to_free)},
               {"writer_late_us", to_json(phase.writer_late)},
               {"synchronize_us", to_json(phase.synchronize)},
               {"expedited_us", to_json(phase.expedited_wait)},
               {"expedited",
                {{"requested", phase.expedited.requested},
                 {"completed", phase.expedited.completed},
                 {"refused", phase.expedited.refused}}},
               {"peak_retired_bytes", phase.peak_retired_bytes},
               {"tracker_cpu_cores", phase.tracker_cpu_cores}};
  if (phase.reads_vs_none) json["reads_vs_none"] = *phase.reads_vs_none;
  for (const auto& [name, value] : phase.extra_latencies) json[name] = to_json(value);
  for (const auto& [name, value] : phase.extra) json[name] = value;
  return json;
}

// Quoted and escaped, so that a name from a workload file cannot send control codes to a terminal.
std::string quoted(const std::string& text) {
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string label_for(std::string key) {
  if (key.ends_with("_us")) key.resize(key.size() - 3);
  std::ranges::replace(key, '_', ' ');
  return key;
}

class Text {
 public:
  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    text_ += fmt::format(format, std::forward<Args>(args)...) + '\n';
  }

  template <class... Args>
  void row(std::string_view label, fmt::format_string<Args...> format, Args&&... args) {
    line("  {:<22} {}", label, fmt::format(format, std::forward<Args>(args)...));
  }

  void latency(std::string_view label, const Percentiles& value) {
    if (value.count == 0) return;
    row(label, "p50 {:<9} p99 {:<9} p99.9 {:<9} max {}", format_microseconds(value.p50),
        format_microseconds(value.p99), format_microseconds(value.p999), format_microseconds(value.max));
  }

  void extras(const std::map<std::string, double>& figures) {
    for (const auto& [key, value] : figures) {
      const std::string shown = key.ends_with("_us") ? format_microseconds(value)
                                : value >= 100       ? format_count(value)
                                                     : fmt::format("{:.3g}", value);
      row(label_for(key), "{}", shown);
    }
  }

  template <class Item, class Describe>
  void list(std::string_view title, const std::vector<Item>& items, Describe describe) {
    if (items.empty()) return;
    line("\n{}", title);
    for (std::size_t i = 0; i < std::min(items.size(), kMostLinesListed); ++i)
      line("  {}", describe(items[i]));
    if (items.size() > kMostLinesListed) {
      line("  and {} more (--json lists them all)", items.size() - kMostLinesListed);
    }
  }

  std::string take() { return std::move(text_); }

 private:
  std::string text_;
};

void describe_phase(Text& text, const PhaseReport& phase) {
  text.line("\nPhase {}", quoted(phase.name));
  text.row("reads", "{} a second", format_count(phase.reads_per_second));
  if (phase.reads_vs_none) text.row("", "{:.1f}% of the unsynchronised rate", 100 * *phase.reads_vs_none);
  text.row("replacements", "{} a second, {} refused", format_count(phase.replaces_per_second),
           phase.replaces_refused);
  text.latency("retire to free", phase.retire_to_free);
  text.latency("writer late", phase.writer_late);
  text.latency("synchronize", phase.synchronize);
  text.latency("expedited", phase.expedited_wait);
  if (phase.expedited.requested > 0) {
    text.row("", "{} requested, {} completed, {} refused", phase.expedited.requested,
             phase.expedited.completed, phase.expedited.refused);
  }
  for (const auto& [name, value] : phase.extra_latencies) text.latency(label_for(name), value);
  text.row("peak retired", "{}", format_size(phase.peak_retired_bytes));
  text.row("tracker CPU", "{:.3f} cores", phase.tracker_cpu_cores);
  text.extras(phase.extra);
}

void describe_checks(Text& text, const RunReport& report) {
  text.line("\nChecks ({})", to_string(report.checker.level));
  text.row("reads", "{} checked, {} violations, {} wrong answers",
           format_count(static_cast<double>(report.checker.reads)), report.checker.violations,
           report.checker.wrong_answers);
  text.row("frees", "{} accepted, {} ran once, {} lost, {} repeated", report.frees.accepted,
           report.frees.ran_once, report.frees.lost, report.frees.repeated);
  text.row("idle wakeups", "{}", report.idle_wakeups);
  text.row("leaked blocks", "{}", report.leaked_blocks);
  text.row("peak memory", "{}", format_size(report.peak_memory_bytes));
  text.extras(report.extra);
}

void summarise_phases(Text& text, const std::vector<PhaseReport>& phases) {
  constexpr std::string_view kRow = "  {:<16} {:<15} {:<15} {}";
  text.line("");
  text.line(kRow, "Phase", "Lookups", "Rules replaced", "Time until the old version was freed");
  for (const PhaseReport& phase : phases) {
    const Percentiles& wait = phase.retire_to_free;
    text.line(kRow, quoted(phase.name), format_count(phase.reads_per_second) + "/s",
              format_count(phase.replaces_per_second) + "/s",
              wait.count == 0 ? "-"
                              : fmt::format("median {}, 99% within {}", format_microseconds(wait.p50),
                                            format_microseconds(wait.p99)));
    if (phase.replaces_refused > 0)
      text.line(kRow, "", "", fmt::format("{} refused", phase.replaces_refused), "");
  }
}

void summarise_checks(Text& text, const RunReport& report) {
  text.line("\n{} lookups were checked: {} gave a wrong answer, and {} met a rule that was freed too early.",
            format_count(static_cast<double>(report.checker.reads)), report.checker.wrong_answers,
            report.checker.violations);
  text.line("{} old versions were due to be freed, and {} were freed exactly once.", report.frees.accepted,
            report.frees.ran_once);
  text.line("The option --details prints every measurement.");
}

std::string describe_fault(const FaultReport& fault) {
  std::string who = fault.victims.empty() ? "nobody" : fault.victims.front();
  if (fault.victims.size() > 1) who += fmt::format(" and {} more", fault.victims.size() - 1);
  return fmt::format("{:7.2f} s  {:<22}{}", fault.at_s, to_string(fault.kind), who);
}

}  // namespace

std::string_view to_string(CheckLevel level) {
  return level == CheckLevel::kEveryRead ? "every-read" : "inline";
}

std::vector<std::string> RunReport::failures() const {
  std::vector<std::string> found;
  const auto count = [&](std::uint64_t number, std::string_view what) {
    if (number > 0) found.push_back(fmt::format("{}: {}", what, number));
  };
  count(checker.violations, "violations");
  count(checker.wrong_answers, "wrong answers");
  count(frees.lost, "lost frees");
  count(frees.repeated, "repeated frees");
  count(leaked_blocks, "leaked blocks");
  count(idle_wakeups, "idle wakeups");
  if (static_cast<double>(schedule.accepted) <
      kLeastAcceptedShare * static_cast<double>(schedule.scheduled)) {
    found.push_back(fmt::format("only {} of {} scheduled replacements were accepted outside faults",
                                schedule.accepted, schedule.scheduled));
  }
  found.insert(found.end(), problems.begin(), problems.end());
  return found;
}

std::string to_json(const RunReport& report) {
  Json json = {
      {"ok", report.ok()},
      {"name", report.name},
      {"tracker", report.tracker},
      {"seed", report.seed},
      {"failures", report.failures()},
      {"checker",
       {{"level", to_string(report.checker.level)},
        {"reads", report.checker.reads},
        {"violations", report.checker.violations},
        {"wrong_answers", report.checker.wrong_answers}}},
      {"frees",
       {{"accepted", report.frees.accepted},
        {"ran_once", report.frees.ran_once},
        {"lost", report.frees.lost},
        {"repeated", report.frees.repeated}}},
      {"schedule", {{"scheduled", report.schedule.scheduled}, {"accepted", report.schedule.accepted}}},
      {"idle_wakeups", report.idle_wakeups},
      {"leaked_blocks", report.leaked_blocks},
      {"peak_memory_bytes", report.peak_memory_bytes}};
  for (const auto& [name, value] : report.extra) json[name] = value;
  for (const char* list : {"phases", "faults", "reports"}) json[list] = Json::array();
  for (const PhaseReport& phase : report.phases) json["phases"].push_back(to_json(phase));
  for (const FaultReport& fault : report.faults) {
    json["faults"].push_back({{"kind", to_string(fault.kind)},
                              {"at_s", fault.at_s},
                              {"until_s", fault.until_s},
                              {"victims", fault.victims}});
  }
  for (const TrackerReport& said : report.reports) {
    json["reports"].push_back(
        {{"kind", said.kind}, {"name", said.name}, {"at_s", said.at_s}, {"detail", said.detail}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string to_text(const RunReport& report, Detail detail) {
  Text text;
  text.line("Workload {}, tracker {}, seed {}", quoted(report.name), report.tracker, report.seed);
  if (detail == Detail::kSummary) summarise_phases(text, report.phases);
  if (detail == Detail::kEverything) {
    for (const PhaseReport& phase : report.phases) describe_phase(text, phase);
  }
  text.list("Faults", report.faults, describe_fault);
  text.list("The tracker reported", report.reports, [](const TrackerReport& said) {
    return fmt::format("{:7.2f} s  {:<22}{}", said.at_s, said.kind, said.name);
  });
  detail == Detail::kSummary ? summarise_checks(text, report) : describe_checks(text, report);
  const auto failures = report.failures();
  text.list("FAILED", failures, [](const std::string& failure) { return failure; });
  if (failures.empty()) text.line("\nok: every promise held");
  return text.take();
}

}  // namespace gracetree::workload
