// Each peer and control does the job through gracetree-bench, so that its figures are of a working tracker.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>
#include <nlohmann/json.hpp>

namespace {

class Peer : public testing::TestWithParam<std::string> {};

nlohmann::json run(const std::string& tracker, const char* file, const char* options) {
  const std::string command =
      fmt::format("'{}/gracetree-bench' '{}/tests/harness/checker/{}' --json --tracker {} {}",
                  GRACETREE_BINARY_DIR, GRACETREE_SOURCE_DIR, file, tracker, options);
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "r"), pclose);
  return nlohmann::json::parse(output.get());
}

TEST_P(Peer, FreesEachVersionOnceAndNoneEarly) {
  // DPDK can skip a reader that comes online during a check (journal/peers.md), so its readers stay online.
  const nlohmann::json report = GetParam().starts_with("dpdk")
                                    ? run(GetParam(), "steady.toml", "--check inline")
                                    : run(GetParam(), "churn.toml", "--readers tuned");
  EXPECT_GT(report["checker"]["reads"], 0);
  EXPECT_EQ(report["checker"]["violations"], 0) << report["failures"];
  EXPECT_EQ(report["checker"]["wrong_answers"], 0) << report["failures"];
  EXPECT_GT(report["frees"]["accepted"], 0);
  EXPECT_EQ(report["frees"]["ran_once"], report["frees"]["accepted"]);
  EXPECT_EQ(report["leaked_blocks"], 0);
}

INSTANTIATE_TEST_SUITE_P(All, Peer,
                         testing::Values("urcu-qsbr", "urcu-qsbr-own", "urcu-memb", "dpdk-poll", "dpdk-spin",
                                         "dpdk-inline", "dpdk-sharing", "ck", "flat-counter",
                                         "single-scanner"));

}  // namespace
