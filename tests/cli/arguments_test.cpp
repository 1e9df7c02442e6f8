// What the commands make of words that are mistyped, or that could be read in two ways.
#include <fstream>

#include "cluster/commands.hpp"

namespace gracetree::cluster {
namespace {

using Arguments = Commands;
using ::testing::AllOf;
using ::testing::Not;
using ::testing::StartsWith;

TEST_F(Arguments, NumbersAreDecimalUnlessMarkedAsHexadecimal) {
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  EXPECT_THAT(run({"rules", "insert", "010", kWebRule, "--action", "0090"}), HasSubstr("rule 10:"));
  EXPECT_THAT(run({"rules", "insert", "0x20", kWebRule, "--action", "00"}), HasSubstr("rule 32:"));
  EXPECT_THAT(run({"rules", "insert", "40", kWebRule, "--action", ""}),
              StartsWith("exit 2: --action: the number is missing"));
  EXPECT_EQ(rules(), "10 " + kWebRule + " action 90 version 1\n32 " + kWebRule + " action 0 version 1\n");
}

TEST_F(Arguments, AnImpossibleHeapLeavesNoClusterFile) {
  for (const char* size : {"-1", "0", "15MiB", "1TB"}) {
    EXPECT_THAT(run({"up", "--heap", size}), StartsWith("exit 2: --heap: must be from 16MiB to 512GiB"));
    EXPECT_FALSE(fs::exists(file_)) << size;
  }
}

TEST_F(Arguments, ASizeMayHaveAFraction) {
  const auto init = [&](const std::string& size) {
    return run_alone({"init", folder_.path() / size, "--coordinators", "127.0.0.2", "--hosts", "127.0.0.5",
                      "--heap", size});
  };
  for (const auto& [size, bytes] : {std::pair{"2.2GB", 2'200'000'000U}, {"0.5GiB", 1U << 29}}) {
    ASSERT_THAT(init(size), StartsWith("wrote"));
    EXPECT_EQ(Config::load(folder_.path() / size / "cluster.toml").heap_bytes, bytes);
  }
  for (const char* size : {"2.2", "2.2.2GB", "0.001GB", "99999999999999999999.5TB"})
    EXPECT_THAT(init(size), StartsWith("exit 2: --heap")) << size;
}

TEST_F(Arguments, ALoadThatOutgrowsTheHeapIsRefusedWhole) {
  const auto load = [&](int rules) {
    const auto file = folder_.path() / "rules";
    std::ofstream out(file);
    for (int i = 0; i < rules; ++i) {
      out << "@10." << (i >> 16) << '.' << (i >> 8 & 255) << '.' << (i & 255)
          << "/32 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF\n";
    }
    out.close();
    return run({"rules", "load", file, "--wait"});
  };
  ASSERT_THAT(run({"up", "--heap", "32MiB"}), HasSubstr("is up"));
  EXPECT_THAT(load(80'000), StartsWith("loaded"));
  EXPECT_THAT(load(140'000), AllOf(StartsWith("exit 2"), HasSubstr("raise heap_bytes")));
  EXPECT_EQ(std::ranges::count(rules(), '\n'), 80'000);
  EXPECT_THAT(load(1), StartsWith("loaded 1 rules:"));
}

TEST_F(Arguments, InitIgnoresNoOption) {
  const std::string site = folder_.path() / "site";
  ASSERT_THAT(run_alone({"init", site, "--coordinators", "127.0.0.2,127.0.0.3,127.0.0.4", "--hosts",
                         "127.0.0.5", "--heap", "16GB"}),
              StartsWith("wrote"));
  EXPECT_EQ(Config::load(site + "/cluster.toml").heap_bytes, 16'000'000'000);
  for (const char* option : {"--heap=1GB", "--port=8000", "--state=data", "--hosts=127.0.0.6"}) {
    EXPECT_THAT(run_alone({"init", site, option}), AllOf(StartsWith("exit 2"), HasSubstr("exists")))
        << option;
  }
  EXPECT_THAT(run_alone({"init", site}), StartsWith("every member"));
}

TEST_F(Arguments, AMisspeltCommandIsNamedBesideTheRealOnes) {
  EXPECT_THAT(run_alone({"stats"}), AllOf(StartsWith("exit 2: gracetree: \"stats\" is not a command"),
                                          HasSubstr("status, tables, top"), Not(HasSubstr("worker"))));
  EXPECT_THAT(run_alone({"rules", "lod", "file"}), AllOf(HasSubstr("\"lod\""), HasSubstr("load, rollback")));
  EXPECT_THAT(run_alone({"host"}), AllOf(HasSubstr("a command is needed"), HasSubstr("join, leave, fence")));
  EXPECT_THAT(run_alone({"rules", "load"}), HasSubstr("FILE is required"));
}

TEST_F(Arguments, OutputThatCannotBeWrittenIsAFailure) {
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  insert("10");
  for (Words words : {Words{"rules", "list"}, {"status"}, {"metrics"}, {"top", "--count", "1"}}) {
    words.insert(words.begin(), {"/bin/sh", "-c", R"(exec "$0" "$@" >/dev/full)", kProgram});
    words.insert(words.end(), {"--cluster", file_});
    Child child(words, folder_.path() / "errors", Child::Lifetime::kBound);
    ASSERT_TRUE(eventually([&] { return child.exit_status().has_value(); }));
    EXPECT_EQ(child.exit_status(), 2) << words[4];
  }
}

}  // namespace
}  // namespace gracetree::cluster
