// An application after examples/shared_files.cpp: a revision, conditional records, files that are built in
// the heap, and handlers.
//   app agent MEMBER     An update that starts with '!' fails its condition. Any other raises the revision.
//     Handler 1 throws, after 20 ms, while the file `broken` exists. Handler 2 always works. Each success
//     adds a line to `calls`. The replica throws while the file `MEMBER.fails` exists. Its stage() takes as
//     long as `MEMBER.slow` exists. A handler that has added its line returns only once `linger` is gone.
//   app submit HOST UPDATE KIND PAYLOAD_BYTES RETIRED COUNT [TIMEOUT_MS]   Submits one at a time, up to the
//   first that is not ok. Prints that outcome. app stream HOST RETIRED COUNT [KIND]   Submits 2,000 a second
//   without waiting, and prints the outcomes. app sync HOST, app load HOST FILE
#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <gracetree/cluster.hpp>
#include <gracetree/cluster_loader.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <mutex>

using namespace gracetree;
using namespace std::chrono_literals;

struct Table final : cluster::Replica {
  Table(const Domain& in, const std::string& member)
      : domain(in),
        fails(member + ".fails"),
        slow(member + ".slow"),
        revision(*reinterpret_cast<std::atomic<std::uint64_t>*>(in.region("revision", 8).data())) {}
  cluster::Verdict decide(const cluster::Record& record) override {
    if (access(fails.c_str(), F_OK) == 0) throw std::runtime_error("no room");
    if (record.update.starts_with('!')) return {1, revision};
    return {0, revision = std::uint64_t(record.position)};
  }
  // Builds the file's contents in a structure, as docs/reference/api.md says. This stand-in then lets it go
  // again.
  cluster::Readiness stage(const cluster::StagedFile&, std::istream& contents,
                           std::stop_token stop) override {
    while (access(slow.c_str(), F_OK) == 0 && !stop.stop_requested()) usleep(10000);
    Processor self(domain, "stager");
    Draft root = self.allocate(64);
    Structure structure;
    if (self.begin_structure(root, structure) != Status::ok) return cluster::Readiness::kShortOfRoom;
    Builder builder(self, structure);
    while (contents.peek() != EOF) {
      const Block block = builder.add(4096);
      if (!block) return cluster::Readiness::kShortOfRoom;
      contents.read(block.as<char>(), 4096);
    }
    return cluster::Readiness::kReady;
  }
  // With BUSY_BATCHES set it is busy for each run of records, as cluster.hpp suggests. end_batch() throws
  // while the file `end.fails` exists.
  Processor& self() {
    thread_local Processor processor(domain, "replica");
    return processor;
  }
  void begin_batch(std::span<const cluster::Record>) override {
    if (getenv("BUSY_BATCHES")) self().busy();
  }
  void end_batch() override {
    if (access("end.fails", F_OK) == 0) throw std::runtime_error("no room");
    if (getenv("BUSY_BATCHES")) self().idle();
  }
  void release(cluster::Position through) override { domain.open_gate(std::uint64_t(through)); }
  void snapshot(std::ostream& out) override { out << revision; }
  void restore(std::istream& in) override {
    std::uint64_t read = 0;
    in >> read;
    revision = read;
  }
  const Domain domain;
  const std::string fails, slow;
  std::atomic<std::uint64_t>& revision;
};

const char* const kNames[] = {"kOk",       "kRetiredLimit", "kStoreFull", "kNoQuorum",
                              "kBusy",     "kTooLarge",     "kNotMember", "kUnknown",
                              "kRejected", "kNoHandler",    "kLogLost",   "kNeedsUpgrade"};

int main(int count, char** words) try {
  const auto config = cluster::Config::load(std::getenv("GRACETREE_CLUSTER"));
  const std::string verb = words[1], name = words[2];
  const auto member = config.index_of(name);
  if (verb == "submit") {
    cluster::Client client(config, member,
                           {.timeout = std::chrono::milliseconds(count > 8 ? std::stoi(words[8]) : 5000)});
    const std::string payload(std::stoi(words[5]), 'x');
    cluster::Receipt receipt;
    for (int left = std::stoi(words[7]); left > 0 && receipt; --left)
      receipt = client.submit({words[3], std::uint32_t(std::stoul(words[6])),
                               cluster::HandlerKind(std::stoi(words[4])), payload});
    std::cout << kNames[int(receipt.outcome)] << '\n';
  } else if (verb == "stream") {
    std::map<std::string, int> outcomes;
    std::mutex mutex;
    {
      cluster::Client client(config, member);
      for (int left = std::stoi(words[4]); left > 0; --left, usleep(500)) {
        client.submit({"change", std::uint32_t(std::stoul(words[3])),
                       cluster::HandlerKind(count > 5 ? std::stoi(words[5]) : 0)},
                      [&](cluster::Receipt receipt) {
                        const std::lock_guard lock(mutex);
                        ++outcomes[kNames[int(receipt.outcome)]];
                      });
      }
      sleep(2);
    }
    for (const auto& [outcome, times] : outcomes) std::cout << outcome << ' ' << times << ' ';
  } else if (verb == "sync") {
    cluster::Client client(config, member, {.timeout = 5s});
    std::promise<cluster::Receipt> promise;
    client.synchronize(cluster::Urgency::kNormal,
                       [&](cluster::Receipt receipt) { promise.set_value(receipt); });
    auto future = promise.get_future();
    std::cout << (future.wait_for(6s) == std::future_status::ready ? kNames[int(future.get().outcome)]
                                                                   : "no end")
              << std::endl;
    _exit(0);
  } else if (verb == "load") {
    const auto receipt = cluster::Loader(config, member).load(words[3]);
    std::cout << (receipt ? "switched" : "not switched: " + receipt.reason) << '\n';
  } else {
    auto domain = config.open_domain(member);
    Table table(domain, name);
    const int calls = open("calls", O_WRONLY | O_CREAT | O_APPEND, 0600);
    cluster::AgentOptions options;
    for (const std::uint32_t kind : {1, 2}) {
      options.handlers[cluster::HandlerKind{kind}] = [&, kind](cluster::HandlerTicket ticket,
                                                               std::string_view) {
        if (access("tickets", F_OK) == 0)
          std::ofstream("tickets", std::ios::app) << to_string(ticket) << '\n';
        if (kind == 1 && access("broken", F_OK) == 0)
          usleep(20000), throw std::runtime_error("the destination refuses");
        dprintf(calls, "%u %lu %s\n", kind, std::stoul(to_string(ticket)), name.c_str());
        while (access("linger", F_OK) == 0) usleep(10000);
      };
    }
    cluster::Agent(config, member, domain, table, options).run();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
