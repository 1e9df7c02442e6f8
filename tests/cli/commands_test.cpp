// The operator's commands, run as programs against live domains.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/wait.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Json = nlohmann::json;
using ::testing::HasSubstr;

class Commands : public DomainTest {
 protected:
  // Starts `gracetree ARGUMENTS... --directory`, with both its outputs in one file.
  Child start(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), GRACETREE_BINARY_DIR "/gracetree");
    arguments.insert(arguments.end(), {"--directory", directory_});
    return Child([&](const auto& ready) {
      const int file = creat((directory_ / "output").c_str(), 0600);
      dup2(file, STDOUT_FILENO);
      dup2(file, STDERR_FILENO);
      setenv("GRACETREE_CLUSTER", (directory_ / "no-cluster.toml").c_str(), 1);
      std::vector<char*> pointers(arguments.size() + 1);
      std::ranges::transform(arguments, pointers.begin(), [](std::string& text) { return text.data(); });
      ready();
      execv(pointers[0], pointers.data());
    });
  }

  std::string output(const char* file = "output") const {
    std::ostringstream text;
    text << std::ifstream(directory_ / file).rdbuf();
    return text.str();
  }

  std::string run(std::vector<std::string> arguments, int expected_exit = 0) const {
    EXPECT_EQ(start(std::move(arguments)).wait(), W_EXITCODE(expected_exit, 0)) << output();
    return output();
  }

  static void expect_clean_stop(Child& command) {
    kill(command.pid(), SIGTERM);
    EXPECT_EQ(command.wait(), 0);
  }
};

TEST_F(Commands, StatusShowsWhoHoldsTheGracePeriod) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  Actor holder(domain, "holder");
  Actor(domain, "gone").run(&Processor::busy);
  Actor away(domain, "away");
  away.run(&Processor::offline);
  holder.run(&Processor::busy);
  for (int i = 0; i < 4; ++i) ASSERT_EQ(publish(writer, slot, 1024), Status::ok);
  ASSERT_TRUE(reports_.await(ReportKind::stall, "holder", Clock::now() + kPatience));

  const Json status = Json::parse(run({"status", "--json"}))["domains"].at(0);
  EXPECT_EQ(status["name"], kName);
  EXPECT_EQ(status["processors"], Json({{"busy", 1}, {"idle", 1}, {"offline", 1}, {"limit", 4096}}));
  ASSERT_EQ(status["holders"].size(), 1);
  EXPECT_EQ(status["holders"][0]["thread"], holder.thread_id());
  EXPECT_GE(status["holders"][0]["held_s"], 1.0);
  EXPECT_EQ(status["retired_bytes"], 3 * 1024);
  EXPECT_FALSE(status["tree"].empty());
  EXPECT_THAT(run({"status", kName}), ::testing::ContainsRegex("held by +holder .* s, sleeping"));
  EXPECT_THAT(run({"metrics"}),
              HasSubstr(R"(gracetree_section_age_seconds{domain="test",processor="holder")"));
}

TEST_F(Commands, NoneCreatesADomain) {
  EXPECT_THAT(run({"status", "absent"}, 2), HasSubstr("absent"));
  EXPECT_THAT(run({"watch", "absent"}, 2), HasSubstr("absent"));
  EXPECT_THAT(run({"watch", "a/b", "--wait"}, 2), HasSubstr("a domain's name is"));
  EXPECT_THAT(run({"metrics", "absent"}), HasSubstr("gracetree_unreadable_targets 1"));
  EXPECT_THAT(run({"status"}), HasSubstr("No domain"));
  EXPECT_TRUE(Domain::list(directory_).empty());
}

TEST_F(Commands, WatchingWakesNoProcessor) {
  const Domain domain = open();
  Actor sleeper(domain, "sleeper");
  std::this_thread::sleep_for(kLongEnough);
  const long before = sleeper.context_switches();
  EXPECT_THAT(run({"top", "--interval", "0.05", "--count", "10"}), HasSubstr("a second"));
  run({"status"});
  run({"metrics"});
  EXPECT_EQ(sleeper.context_switches(), before);
}

TEST_F(Commands, WatchNamesAReaderWhoseWholeProcessIsStopped) {
  Child watch = start({"watch", kName, "--wait", "--json"});
  const Child application([&](const auto& ready) {
    Processor reader(open(), "frozen");
    EXPECT_TRUE(eventually([&] { return reader.domain().snapshot().processes.size() == 2; }));
    reader.busy();
    ready();
    Child::sleep_forever();
  });
  application.stop();

  ASSERT_TRUE(eventually([&] { return output().ends_with('\n'); }, kNamingLimit));
  const Json report = Json::parse(output());
  EXPECT_EQ(report["kind"], "stall");
  EXPECT_EQ(report["name"], "frozen");
  EXPECT_EQ(report["process"], application.pid());
  EXPECT_EQ(report["state"], "stopped");
  expect_clean_stop(watch);
}

TEST_F(Commands, UnderNohupAHangUpIsIgnored) {
  const Domain domain = open();
  const auto before = signal(SIGHUP, SIG_IGN);
  Child watch = start({"watch", kName});
  signal(SIGHUP, before);
  const auto watching = [&] { return domain.snapshot().processes.size() == 2; };
  ASSERT_TRUE(eventually(watching));
  kill(watch.pid(), SIGHUP);
  std::this_thread::sleep_for(kLongEnough);
  EXPECT_TRUE(watching());
  expect_clean_stop(watch);
}

TEST_F(Commands, MetricsAreServedOnLoopbackPastIdleConnections) {
  const Domain domain = open();
  Child server = start({"metrics", "--port", "0"});
  ASSERT_TRUE(eventually([&] { return output().ends_with("/metrics\n"); })) << output();
  const std::string line = output();
  const std::string url = line.substr(line.find("http"), line.size() - 1 - line.find("http"));
  ASSERT_THAT(url, ::testing::StartsWith("http://127.0.0.1:"));
  const std::string page = directory_ / "page";
  const Child idlers([&](const auto& ready) {
    const auto port = static_cast<std::uint16_t>(std::stoi(url.substr(url.rfind(':') + 1)));
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    for (int i = 0; i < 8; ++i) {
      if (connect(socket(AF_INET, SOCK_STREAM, 0), reinterpret_cast<const sockaddr*>(&address),
                  sizeof address) != 0)
        std::abort();
    }
    ready();
    pause();
  });
  Child curl([&](const auto&) {
    execlp("curl", "curl", "--noproxy", "*", "-fsS", "--max-time", "10", "-o", page.c_str(), url.c_str(),
           nullptr);
  });
  ASSERT_EQ(curl.wait(), 0);
  EXPECT_THAT(output("page"), HasSubstr(R"(gracetree_housekeeping_processes{domain="test"} 1)"));
  expect_clean_stop(server);
}

TEST_F(Commands, OnlyAbandonedSegmentsAreRemoved) {
  const auto holder_of = [&](const char* name) {
    return Child([&](const auto& ready) {
      const Domain domain = Domain::open(name, {.directory = directory_});
      ready();
      Child::sleep_forever();
    });
  };
  const Child stopped = holder_of("stopped");
  stopped.stop();
  holder_of("killed").kill();
  holder_of("killed-too").kill();

  const Json segments = Json::parse(run({"segments", "--json"}));
  ASSERT_EQ(segments.size(), 3);
  for (const auto& segment : segments) EXPECT_EQ(segment["in_use"], segment["name"] == "stopped");
  EXPECT_THAT(run({"segments", "--remove", "stopped"}, 2), HasSubstr("in use"));
  EXPECT_THAT(run({"segments", "--remove", "killed"}), HasSubstr("removed killed "));
  EXPECT_THAT(run({"segments", "--remove-abandoned"}), HasSubstr("removed killed-too "));
  EXPECT_THAT(run({"segments"}), ::testing::MatchesRegex("STATE[^\n]*\nin use .* stopped\n"));
}

}  // namespace
}  // namespace gracetree::scenario
