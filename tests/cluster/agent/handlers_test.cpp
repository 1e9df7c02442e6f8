// Cluster-wide handlers that must not run, or cannot.
#include "cluster/commands.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;

constexpr HandlerKind kKind{7};

/// The payloads that the handler has been given.
class Calls {
 public:
  Handler handler() {
    return [this](HandlerTicket, std::string_view payload) {
      const std::lock_guard lock(mutex_);
      payloads_.emplace_back(payload);
    };
  }
  [[nodiscard]] std::vector<std::string> payloads() const {
    const std::lock_guard lock(mutex_);
    return payloads_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> payloads_;
};

bool all_handled(Client& client) {
  return eventually([&] { return client.pending_handlers().empty(); });
}

TEST(Handlers, ARejectedRecordsHandlerNeverRuns) {
  Calls calls;
  Rig rig(1, 1);
  rig.handlers[kKind] = calls.handler();
  rig.start_all();
  Client client(rig.config, rig.host(0));
  EXPECT_EQ(client.submit({.update = "!no", .handler = kKind, .payload = "rejected"}).outcome,
            Outcome::kRejected);
  EXPECT_TRUE(client.submit({.update = "yes", .handler = kKind, .payload = "accepted"}));
  ASSERT_TRUE(all_handled(client));
  EXPECT_THAT(calls.payloads(), ElementsAre("accepted"));
}

TEST(Handlers, AnHeirThatRestoredACheckpointKnowsWhichRecordsWereRejected) {
  Calls calls;
  Rig rig(2);
  rig.config.log_limit_bytes = 4 << 20;
  rig.config.checkpoint_bytes = 1 << 20;
  for (MemberIndex member = 0; member <= rig.host(0); ++member) rig.start(member);
  ASSERT_TRUE(rig.joins(rig.host(0)));
  rig.handlers[kKind] = calls.handler();
  rig.start(rig.host(1));
  ASSERT_TRUE(rig.joins(rig.host(1)));
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  Client owner(rig.config, rig.host(1));
  {
    // The only host that runs the kind leaves before the handlers are due.
    const StalledReader reader(*rig[rig.host(0)].domain, "reader");
    EXPECT_EQ(owner.submit({.update = "!no", .handler = kKind, .payload = "rejected"}).outcome,
              Outcome::kRejected);
    EXPECT_TRUE(owner.submit({.update = "yes", .handler = kKind, .payload = "accepted"}));
    owner.leave();
  }
  rig.lose_memory(rig.host(1));
  const std::string filler(250'000, '#');
  for (int i = 0; i < 220; ++i)
    ASSERT_TRUE(eventually([&] { return bool(client.submit({.update = filler})); }));
  rig.start(rig.host(1));
  Client(rig.config, rig.host(1), {.timeout = 60s}).join();
  ASSERT_TRUE(all_handled(client));
  EXPECT_GE(rig[rig.host(1)].replica->restores, 1);
  EXPECT_THAT(calls.payloads(), ElementsAre("accepted"));
}

TEST(Handlers, OneThatKeepsThrowingIsNamedLetsItsHostLeaveAndCanBeDropped) {
  Rig rig(2, 3);
  rig.handlers[kKind] = [](HandlerTicket, std::string_view) { throw Error("no such file"); };
  rig.start_all();
  Client leaver(rig.config, rig.host(1));
  const auto ticket = leaver.submit({.handler = kKind}).position;
  EXPECT_TRUE(eventually([&] { return !rig.named("handler-failed").empty(); }));
  EXPECT_THAT(rig.named("handler-failed"), ElementsAre("handler 7"));
  leaver.leave();

  Client client(rig.config, rig.host(0));
  ASSERT_TRUE(client.synchronize());
  const auto backlogs = client.pending_handlers();
  ASSERT_EQ(backlogs.size(), 1);
  EXPECT_EQ(backlogs[0].host, "host0");
  EXPECT_EQ(backlogs[0].oldest, ticket);
  EXPECT_EQ(client.drop_handlers(HandlerKind{8}), 0);
  EXPECT_EQ(client.drop_handlers(kKind, ticket), 1);
  EXPECT_TRUE(client.pending_handlers().empty());
}

/// While this lasts, no thread can be started: each would need a stack larger than the address space.
class NoThreads {
 public:
  NoThreads() {
    ::pthread_getattr_default_np(&usual_);
    pthread_attr_t huge;
    ::pthread_attr_init(&huge);
    ::pthread_attr_setstacksize(&huge, std::size_t{1} << 60);
    ::pthread_setattr_default_np(&huge);
    ::pthread_attr_destroy(&huge);
  }
  ~NoThreads() {
    ::pthread_setattr_default_np(&usual_);
    ::pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

TEST(Handlers, AnAgentThatIsOutOfThreadsSaysSoAndRunsThemLater) {
  Calls calls;
  Rig rig(1, 1);
  rig.handlers[kKind] = calls.handler();
  rig.start_all();
  Client client(rig.config, rig.host(0));
  ASSERT_TRUE(client.synchronize());
  {
    const NoThreads no_threads;
    ASSERT_TRUE(client.submit({.handler = kKind, .payload = "late"}));
    EXPECT_TRUE(eventually([&] { return !rig.named("handler-failed").empty(); }));
    EXPECT_TRUE(client.synchronize());
  }
  ASSERT_TRUE(all_handled(client));
  EXPECT_THAT(calls.payloads(), ElementsAre("late"));
}

using HandlersCommands = Commands;

TEST_F(HandlersCommands, ListAndDropWhatWaits) {
  Rig rig(1, 1);
  rig.handlers[kKind] = [](HandlerTicket, std::string_view) { throw Error("not yet"); };
  rig.start_all();
  const std::string file = rig.folder.path() / "cluster.toml";
  rig.config.save(file);
  Client client(rig.config, rig.host(0));
  const auto ticket = client.submit({.handler = kKind}).position;
  ASSERT_TRUE(client.wait_in_force(client.submit({.handler = kKind}).position, 60s));
  ASSERT_TRUE(eventually([&] { return !rig.named("handler-failed").empty(); }));
  const auto number = std::to_string(static_cast<std::uint64_t>(ticket));
  EXPECT_THAT(run_alone({"handlers", "list", "--cluster", file}),
              HasSubstr("handler 7: 2 waiting, tickets " + number));
  EXPECT_EQ(run_alone({"handlers", "drop", "7", "--ticket", number, "--cluster", file}),
            "dropped 1 of handler 7\n");
  EXPECT_TRUE(eventually([&] {
    return run_alone({"handlers", "drop", "7", "--cluster", file}) == "dropped 1 of handler 7\n";
  }));
  EXPECT_EQ(run_alone({"handlers", "list", "--cluster", file}), "no handler is waiting\n");
}

using HandlersOfProcesses = Commands;

TEST_F(HandlersOfProcesses, AKindThatNoMemberRunsIsRefusedWhenItIsResent) {
  ASSERT_THAT(run({"up", "--heap", "64MiB"}), HasSubstr("is up"));
  std::atomic<Outcome> outcome{Outcome::kUnknown};
  Client client(Config::load(file_), 1, {.timeout = 60s});
  ASSERT_TRUE(client.synchronize());
  signal("host0", SIGSTOP);
  client.submit({.handler = kKind}, [&](Receipt receipt) { outcome = receipt.outcome; });
  std::this_thread::sleep_for(200ms);  // For it to be sent.
  signal("host0", SIGKILL);
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  ASSERT_TRUE(eventually([&] { return outcome != Outcome::kUnknown; }));
  EXPECT_EQ(outcome, Outcome::kNoHandler);
}

TEST(Handlers, AKindThatNoMemberRunsIsRefusedOrElseNamed) {
  Rig rig(1, 1);
  rig.handlers[kKind] = [](HandlerTicket, std::string_view) { throw Error("not yet"); };
  rig.start_all();
  Client client(rig.config, rig.host(0));
  EXPECT_EQ(client.submit({.handler = HandlerKind{99}}).outcome, Outcome::kNoHandler);
  ASSERT_TRUE(client.submit({.handler = kKind}));
  rig.stop(rig.host(0));
  rig.handlers.clear();
  rig.start(rig.host(0));
  ASSERT_TRUE(client.synchronize());
  EXPECT_TRUE(eventually([&] {
    return std::ranges::any_of(client.status().reports, [](const Report& report) {
      return report.name == "handler 7" && report.detail.starts_with("no member runs");
    });
  }));
  EXPECT_EQ(client.drop_handlers(kKind), 1);
}

}  // namespace
}  // namespace gracetree::cluster
