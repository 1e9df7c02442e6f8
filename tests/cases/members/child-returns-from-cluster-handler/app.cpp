// app MEMBER: an agent. On a host it also submits a record, and prints each place whose child was not ended.
#include <fcntl.h>
#include <sys/resource.h>

#include <fstream>
#include <gracetree/cluster.hpp>
#include <latch>

#include "../../lib/case.hpp"

using namespace gracetree;

static std::latch places(8);

static void fork_and_return(const char* place) {
  const std::string last_words = std::string(place) + ".err";
  const int file = creat(last_words.c_str(), 0600);
  const pid_t child = fork();
  if (child < 0) set_up_failed("fork");
  if (child == 0 && control()) std::abort();
  if (child == 0) dup2(file, STDERR_FILENO);
  if (child == 0) return;
  std::thread([=] {
    int status = 0;
    for (int left = 1000; left > 0 && waitpid(child, &status, WNOHANG) == 0; --left) usleep(10'000);
    std::string said;
    std::getline(std::ifstream(last_words), said);
    const bool told_why = control() || said.find("a child that is forked") != std::string::npos;
    if (told_why && WIFSIGNALED(status) && WTERMSIG(status) == SIGABRT) return places.count_down();
    std::puts(place);
    finish(false);
  }).detach();
}

// On a host, the first call of each of four hooks forks.
class Forking final : public cluster::Replica {
 public:
  explicit Forking(bool is_host) : left_{is_host, is_host, is_host, is_host} {}

  bool has_data() const override { return fork_once(0, "has_data"), false; }
  void begin_batch(std::span<const cluster::Record>) override { fork_once(1, "begin_batch"); }
  cluster::Verdict decide(const cluster::Record&) override {
    const pid_t parent = getpid();
    fork_once(2, "decide");
    if (getpid() != parent) throw std::runtime_error("the child's exec failed");
    return {};
  }
  void release(cluster::Position) override { fork_once(3, "release"); }
  void snapshot(std::ostream&) override {}
  void restore(std::istream&) override {}

 private:
  void fork_once(std::size_t hook, const char* place) const {
    if (left_[hook].exchange(false)) fork_and_return(place);
  }

  mutable std::array<std::atomic<bool>, 4> left_;
};

int main(int, char** words) {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  pthread_atfork(nullptr, nullptr, [] { close(STDOUT_FILENO); });
  const auto config = cluster::Config::load(std::getenv("GRACETREE_CLUSTER"));
  const auto member = config.index_of(words[1]);
  auto domain = config.open_domain(member);
  Forking replica(member != 0);
  cluster::AgentOptions options;
  options.handlers[cluster::HandlerKind{1}] = [](cluster::HandlerTicket, std::string_view) {
    fork_and_return("handler");
  };
  options.events.joined = [](auto) { fork_and_return("event"); };
  cluster::Agent agent(config, member, domain, replica, options);
  const std::jthread running([&] { agent.run(); });
  if (member == 0) return 0;
  cluster::Client client(config, member, {.timeout = 60s});
  if (!client.wait_until_joined(60s)) set_up_failed("the host did not join");
  client.submit({.update = "change", .handler = cluster::HandlerKind{1}}, [&](cluster::Receipt receipt) {
    if (!receipt) set_up_failed("the record was refused");
    client.when_in_force(receipt.position, [](cluster::Receipt) { fork_and_return("wait"); });
    fork_and_return("receipt");
  });
  places.wait();
  finish(false);
}
