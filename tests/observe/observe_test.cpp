// How samples are shown, from samples that are made up.
#include <gmock/gmock.h>
#include <prometheus/text_serializer.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "observe/json.hpp"
#include "observe/latency.hpp"
#include "observe/metrics.hpp"
#include "observe/text.hpp"

namespace gracetree::observe {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;

Sample troubled(const std::string& name) {
  Sample sample;
  sample.domains.push_back({"d", {.processors = {{.name = name, .mode = Mode::busy, .held_for = 3s}}}});
  sample.cluster = {
      .root = cluster::NodeStatus{.name = "coordinator1"},
      .hosts = {{"host0"},
                {.name = "host3", .incarnation = cluster::Incarnation{0xab}, .silent = true, .slow = true}},
      .holders = {{"host0", false, {name}}, {"host3", true}}};
  sample.cluster->silent_coordinators = {"coordinator2"};
  sample.cluster_retired_limit = 1 << 20;
  sample.table = classifier::TableStatus{.revision = 4, .rules = 9, .used_bytes = 1, .room_bytes = 2};
  return sample;
}

std::string metrics_text(const Sample& sample) {
  return prometheus::TextSerializer().Serialize(metrics_of(sample));
}

TEST(Latency, AQuantileIsTheUpperLimitOfItsBucket) {
  LatencyBuckets buckets{};
  EXPECT_EQ(quantile(buckets, 0.5), std::nullopt);
  buckets[10] = 99;
  const LatencyBuckets earlier = buckets;
  buckets[20] = 1;
  EXPECT_EQ(quantile(buckets, 0.99), 1024ns);
  EXPECT_EQ(quantile(buckets, 0.999), 1048576ns);
  EXPECT_EQ(quantile(difference(buckets, earlier), 0.5), 1048576ns);
}

TEST(Observe, PendingCallbacksAreShown) {
  Sample sample = troubled("cpu7");
  EXPECT_THAT(readable_text(sample), Not(HasSubstr("callbacks")));
  sample.domains[0].snapshot.pending_callbacks = 41;
  EXPECT_THAT(readable_text(sample), HasSubstr("callbacks       41 pending"));
  EXPECT_EQ(nlohmann::json::parse(json_text(sample))["domains"][0]["pending_callbacks"], 41);
  EXPECT_THAT(metrics_text(sample), HasSubstr(R"(gracetree_pending_callbacks{domain="d"} 41)"));
}

TEST(Observe, AnOldPinNamesItsHolder) {
  Sample sample = troubled("cpu7");
  DomainSample& domain = sample.domains[0];
  domain.snapshot.pins = 3;
  domain.snapshot.counters.pinned_bytes = 4096;
  domain.snapshot.old_pins = {{"io\x1b", 4711, std::chrono::seconds(5), 4096},
                              {"", 4712, std::chrono::seconds(2), 64}};
  EXPECT_EQ(nlohmann::json::parse(json_text(sample))["domains"][0]["old_pins"][1]["process"], 4712);
  EXPECT_THAT(metrics_text(sample), HasSubstr(R"(gracetree_pinned_bytes{domain="d"} 4096)"));
  EXPECT_THAT(readable_text(sample), HasSubstr("pins, as shown below"));
  EXPECT_THAT(readable_text(sample), HasSubstr("3, which hold 4.0 KiB of the retired bytes"));
  EXPECT_THAT(readable_text(sample), HasSubstr("process 4711 for 5.0 s, on a block of 4.0 KiB; taken by io"));
  EXPECT_THAT(readable_text(sample), HasSubstr("taken by a processor that is gone"));
  EXPECT_THAT(readable_text(sample), testing::Not(HasSubstr("\x1b")));
}

TEST(Observe, AClusterShowsItsSilentHostsAndHolders) {
  const Sample sample = troubled("cpu7");
  EXPECT_THAT(readable_text(sample),
              ::testing::AllOf(HasSubstr("2 joined, 1 silent"),
                               HasSubstr("host3 (incarnation 00000000000000ab)"), HasSubstr("host0: cpu7")));
  EXPECT_EQ(nlohmann::json::parse(json_text(sample))["cluster"]["holders"][0]["processors"][0], "cpu7");
  EXPECT_THAT(metrics_text(sample),
              HasSubstr(R"(gracetree_cluster_silent_host{host="host3",incarnation="00000000000000ab"} 1)"));
}

TEST(Observe, TwoProcessorsOfOneNameAndThreadAreOneSeries) {
  Sample sample = troubled("cpu7");
  sample.domains[0].snapshot.processors.push_back({.name = "cpu7", .mode = Mode::busy, .held_for = 9s});
  const std::string text = metrics_text(sample);
  EXPECT_THAT(text, HasSubstr(R"(processor="cpu7",thread="0"} 9)"));
  EXPECT_THAT(text, Not(HasSubstr(R"(processor="cpu7",thread="0"} 3)")));
}

TEST(Observe, AReportEscapesC1CodesAndKeepsOtherLetters) {
  EXPECT_THAT(to_string(Report{.name = "\xc2\x9b[\x9b[\xc3\x9b"}), HasSubstr("\\xc2\\x9b[\\x9b[\xc3\x9b"));
}

TEST(Observe, AClustersTreeLeadsToItsHolderFirst) {
  Sample sample = troubled("cpu7");
  const cluster::Position passed{5};
  sample.cluster->hosts = {{"a", {}, false, "", passed}, {"b"}, {"c", {}, false, "b"}, {"d", {}, true, "b"}};
  sample.cluster->holders = {{"d", true}};
  sample.cluster->held_for = 2500ms;
  sample.cluster->latency_buckets[20] = 1;
  EXPECT_THAT(readable_text(sample),
              ::testing::AllOf(HasSubstr("d (silent) for 2.5 s"), HasSubstr("accept to free  p50 < 1.05 ms"),
                               HasSubstr("  tree            b: 2 below, passed 0\n"
                                         "                    d, passed 0, silent\n"
                                         "                    c, passed 0\n"
                                         "                  a, passed 5\n")));
  const auto json = nlohmann::json::parse(json_text(sample))["cluster"];
  EXPECT_EQ(json["held_s"], 2.5);
  EXPECT_EQ(json["hosts"][3]["parent"], "b");
  EXPECT_THAT(metrics_text(sample), HasSubstr("gracetree_cluster_held_seconds 2.5"));
}

TEST(Observe, AClustersReportNamesItsHostOnce) {
  Sample sample = troubled("cpu7");
  sample.cluster->reports = {{"stall", "host0", "cpu7", "stall \"cpu7\" for 1000 ms"},
                             {"silent-host", "host3", "host3", "it is silent"}};
  EXPECT_THAT(readable_text(sample), ::testing::AllOf(HasSubstr(" host0: stall \"cpu7\" for 1000 ms\n"),
                                                      HasSubstr("  silent-host host3: it is silent\n")));
}

TEST(Observe, ABreachAndALostLogAreCounted) {
  Sample sample = troubled("cpu7");
  sample.cluster->reports = {{"breach", "host3"}, {"silent-host", "host3"}, {"breach", "host0"}};
  EXPECT_THAT(metrics_text(sample),
              ::testing::AllOf(HasSubstr(R"(gracetree_cluster_recent_reports{kind="breach"} 2)"),
                               HasSubstr(R"(gracetree_cluster_recent_reports{kind="log-lost"} 0)")));
}

TEST(Observe, AHostUnderItsNamesakeIsListedOnce) {
  Sample sample = troubled("cpu7");
  sample.cluster->hosts = {{"a"}, {"a", {}, false, "a"}};
  EXPECT_THAT(readable_text(sample), HasSubstr("a: 1 below"));
}

TEST(Observe, NamesStayText) {
  const Sample sample = troubled("zürich \"a\"\n\x1b[2J{}\xff");
  EXPECT_THAT(readable_text(sample),
              ::testing::AllOf(HasSubstr("zürich"), Not(HasSubstr("\x1b")), Not(HasSubstr("\xff"))));
  EXPECT_EQ(nlohmann::json::parse(json_text(sample))["domains"][0]["holders"][0]["name"],
            "zürich \"a\"\n\x1b[2J{}\uFFFD");
  EXPECT_THAT(metrics_text(sample), HasSubstr("processor=\"zürich \\\"a\\\"\\n\uFFFD[2J{}\uFFFD\""));
}

TEST(Observe, EveryMetricInTheAlertRulesIsExported) {
  std::ostringstream file;
  file << std::ifstream(GRACETREE_SOURCE_DIR "/packaging/alerts.yml").rdbuf();
  const std::string rules = file.str();
  const std::string metrics = metrics_text(troubled("cpu7"));
  const std::regex name("gracetree_[a-z_]+");
  int found = 0;
  for (std::sregex_iterator use(rules.begin(), rules.end(), name); use != std::sregex_iterator();
       ++use, ++found) {
    EXPECT_THAT(metrics, HasSubstr("# TYPE " + use->str() + " "));
  }
  EXPECT_GT(found, 0);
}

}  // namespace
}  // namespace gracetree::observe
