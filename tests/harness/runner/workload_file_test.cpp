#include <gmock/gmock.h>

#include "harness/runner/units.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Workload parse(const std::string& text) { return parse_workload(text, "dir/job.toml"); }

std::string refusal_of(const std::string& text) {
  try {
    parse(text);
  } catch (const BadWorkload& error) {
    return error.what();
  }
  return "accepted";
}

TEST(WorkloadFile, DefaultsAreTheMainJob) {
  const Workload workload = parse("[[phase]]");
  EXPECT_EQ(workload.name, "job");
  EXPECT_EQ(workload.machine.processors, 4096U);
  EXPECT_EQ(workload.table.size, 12'000'000'000U);
  EXPECT_EQ(workload.table.retired_limit, 1'000'000'000U);
  const Phase& phase = workload.phases.at(0);
  EXPECT_EQ(phase.busy, 4096U);
  EXPECT_EQ(phase.duration, 10s);
  EXPECT_EQ(phase.replaces_per_second, 50'000);
  EXPECT_FALSE(phase.reads_per_second);
}

TEST(WorkloadFile, APhaseKeepsWhatItLeavesOut) {
  const Workload workload = parse(R"(
    machine.processors = 100
    [[phase]]
    busy = 24
    reads_per_second = 1_000
    long_sections = { per_second = 2, duration = "7ms" }
    [[phase]]
    long_sections = { per_second = 3 }
    [[phase]]
    idle_fraction = 0.9
    reads_per_second = "max"
  )");
  EXPECT_EQ(workload.phases.at(1).busy, 24U);
  EXPECT_EQ(workload.phases.at(1).reads_per_second, 1000);
  EXPECT_EQ(workload.phases.at(1).long_section, 7ms);
  EXPECT_EQ(workload.phases.at(2).busy, 10U);
  EXPECT_EQ(workload.phases.at(2).long_sections_per_second, 3);
  EXPECT_FALSE(workload.phases.at(2).reads_per_second);
  EXPECT_EQ(workload.duration(), 30s);
}

TEST(WorkloadFile, FaultsAreRepeatedAndSorted) {
  const Workload workload = parse(R"(
    [[phase]]
    [[fault]]
    at = "1s"
    kind = "kill-process"
    repeat = 3
    every = "2s"
    [[fault]]
    at = "2s"
    kind = "offline"
    target = 17
  )");
  ASSERT_EQ(workload.faults.size(), 4U);
  EXPECT_EQ(workload.faults[1].kind, FaultKind::kOffline);
  EXPECT_EQ(workload.faults[1].target, FaultTarget::kIndex);
  EXPECT_EQ(workload.faults[1].index, 17U);
  EXPECT_EQ(workload.faults[3].at, 5s);
}

TEST(WorkloadFile, ReadsFilesAsWindowsSavesThem) {
  EXPECT_EQ(parse("\xEF\xBB\xBF# note\r\n\r\n[[phase]]\r\n\tburst = 7\r\n").phases.at(0).burst, 7U);
  EXPECT_THAT(refusal_of(std::string("\xFF\xFE[\0", 4)), HasSubstr("UTF-16"));
}

TEST(WorkloadFile, RuleFilesAreFoundBesideIt) {
  const Workload workload = parse("[table]\nrules = 'a.rules'\npackets = '/b.trace'\n[[phase]]");
  EXPECT_EQ(workload.table.rules, "dir/a.rules");
  EXPECT_EQ(workload.table.packets, "/b.trace");
}

TEST(WorkloadFile, EveryRefusalNamesFileLineAndKey) {
  const std::string fault = "[[phase]]\n[[fault]]\nat = '1s'\n";
  const std::pair<std::string, std::string> cases[] = {
      {"", "phase: a workload needs"},
      {"[[phase]\n", "dir/job.toml:1: "},
      {"[phase]", "job.toml:1: phase: must be written [[phase]]"},
      {"sed = 1\n[[phase]]", "job.toml:1: sed: unknown key"},
      {"[[phase]]\nbrust = 1", "job.toml:2: phase.brust: unknown key"},
      {"[[phase]]\nlong_sections = {rate = 1}", ":2: phase.long_sections.rate: unknown key"},
      {"[[phase]]\nburst = 0", ":2: phase.burst: must be a whole number"},
      {"[[phase]]\nburst = 1.5", ":2: phase.burst"},
      {"[[phase]]\nburst = true", ":2: phase.burst"},
      {"[[phase]]\nidle_fraction = nan", ":2: phase.idle_fraction"},
      {"[[phase]]\nidle_fraction = 0.5\nbusy = 1", ":3: phase.busy: cannot be given"},
      {"[[phase]]\nbusy = 4097", ":2: phase.busy"},
      {"[[phase]]\nduration = 10", ":2: phase.duration: must be a duration"},
      {"[[phase]]\nread_skew = 2.1", ":2: phase.read_skew"},
      {"[[phase]]\nbusy = 0\nreader_replace_fraction = 0.5", ":3: phase.reader_replace_fraction"},
      {"[machine]\nprocessors = -1\n[[phase]]", ":2: machine.processors"},
      {"[machine]\nprocessors = 65537\n[[phase]]", ":2: machine.processors"},
      {"[machine]\nprocessors = 2\nprocesses = 3\n[[phase]]", ":3: machine.processes"},
      {"[machine]\nwriters = 0\n[[phase]]", "phase.replaces_per_second: needs machine.writers"},
      {"[table]\nsize = '12 gigs'\n[[phase]]", ":2: table.size"},
      {"[table]\nrule_bytes = [512, 128]\n[[phase]]", ":2: table.rule_bytes: min is above max"},
      {"[table]\nrule_bytes = '2MiB'\n[[phase]]", ":2: table.rule_bytes"},
      {"[table]\nretired_limit = 100\n[[phase]]", ":2: table.retired_limit"},
      {"[table]\nrules = 'a'\n[[phase]]", ":2: table.rules: needs `packets`"},
      {fault, "fault.kind: is missing"},
      {fault + "kind = 'explode'", ":4: fault.kind: must be one of"},
      {fault + "kind = 'partition'", ":4: fault.kind: needs machine.hosts"},
      {fault + "kind = 'offline'\ntarget = 'writer'", ":5: fault.target"},
      {fault + "kind = 'offline'\ntarget = 4096", ":5: fault.target"},
      {fault + "kind = 'kill-process'\ntarget = 'reader'\ncount = 2", ":6: fault.count"},
      {fault + "kind = 'offline'\nrepeat = 10\nevery = '1s'", ":5: fault.repeat: falls after"},
  };
  for (const auto& [text, message] : cases) EXPECT_THAT(refusal_of(text), HasSubstr(message)) << text;
}

TEST(WorkloadFile, AMissingFileOrADirectoryIsRefused) {
  EXPECT_THROW(load_workload("no-such-file.toml"), BadWorkload);
  EXPECT_THROW(load_workload(GRACETREE_SOURCE_DIR), BadWorkload);
  EXPECT_THROW(load_workload("/dev/zero"), BadWorkload);
}

TEST(WorkloadFile, EveryShippedWorkloadLoads) {
  int loaded = 0;
  for (const auto& entry : std::filesystem::directory_iterator(GRACETREE_SOURCE_DIR "/harness/workloads")) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(load_workload(entry.path())) << entry.path();
    ++loaded;
  }
  EXPECT_GE(loaded, 5);
}

TEST(Units, SizesAndDurations) {
  EXPECT_EQ(parse_size("12GB"), 12'000'000'000U);
  EXPECT_EQ(parse_size("1.5 KiB"), 1536U);
  EXPECT_EQ(parse_duration("150ms"), 150ms);
  EXPECT_EQ(parse_duration("0.25s"), 250ms);
  for (const char* bad : {"", "GB", "-1GB", "12", "infGB", "nanGB", "9999999999TB"}) {
    EXPECT_FALSE(parse_size(bad)) << bad;
  }
  EXPECT_EQ(format_size(1'250'000'000), "1.25 GB");
  EXPECT_EQ(format_microseconds(19.34), "19.3 us");
}

TEST(Shares, CoverTheTotalEvenly) {
  for (const std::uint64_t parts : {1, 3, 16, 997}) {
    std::uint64_t sum = 0;
    for (std::uint64_t part = 0; part < parts; ++part) {
      EXPECT_EQ(share_begin(4099, parts, part), sum);
      EXPECT_LE(share_of(4099, parts, part) - 4099 / parts, 1U);
      sum += share_of(4099, parts, part);
    }
    EXPECT_EQ(sum, 4099U);
  }
}

}  // namespace
}  // namespace gracetree::workload
