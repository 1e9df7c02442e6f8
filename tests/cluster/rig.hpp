// A whole cluster inside the test's process, with real sockets, disks and etcd.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "cluster/support.hpp"
#include "gracetree/cluster.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cluster {

/// The list of every update applied, except those that start with '#'. It outlives the agent, as a replica in
/// a domain would.
class ListReplica : public Replica {
 public:
  [[nodiscard]] std::string_view application() const override { return name; }
  void apply(const Record& record) override;
  /// Rejects an update that starts with '!', with cause 7. The value is the length of the list.
  Verdict decide(const Record& record) override;
  void release(Position through) override { released = through; }
  void snapshot(std::ostream& out) override;
  void restore(std::istream& in) override;

  [[nodiscard]] std::vector<std::string> updates() const;

  std::string name;
  std::atomic<Position> released{};
  std::atomic<int> restores{0};
  std::atomic<int> interrupted{0};
  /// While set, a record that says "poison" throws.
  std::atomic<bool> poisoned{false};

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> updates_;
};

class Rig {
 public:
  struct Node {
    std::optional<Domain> domain;
    std::unique_ptr<ListReplica> replica;
    std::optional<Agent> agent;
    std::thread thread;
    std::atomic<bool> cut_off{false};
    std::atomic<bool> failed{false};
  };

  explicit Rig(std::size_t hosts, std::size_t coordinators = 3);
  ~Rig();

  void start(MemberIndex member);
  /// Returns once every host has joined and every coordinator serves.
  void start_all();
  /// Its domain stays.
  void stop(MemberIndex member);
  void lose_memory(MemberIndex member);
  void lose_disk(MemberIndex member);

  [[nodiscard]] MemberIndex host(std::size_t number) const {
    return static_cast<MemberIndex>(config.coordinator_count() + number);
  }
  Node& operator[](MemberIndex member) { return nodes_.at(member); }
  MemberIndex root();
  bool joins(MemberIndex member);
  /// The names in the reports of this kind so far.
  std::vector<std::string> named(std::string_view kind) const;

  ScratchFolder folder;
  Config config;
  std::map<HandlerKind, Handler> handlers;
  std::function<std::unique_ptr<ListReplica>()> make_replica = [] { return std::make_unique<ListReplica>(); };

 private:
  std::deque<Node> nodes_;
  mutable std::mutex mutex_;
  std::vector<Report> reports_;
};

/// Submits numbered updates without pause, from a thread of its own.
class Load {
 public:
  Load(const Config& config, MemberIndex member, std::size_t padding = 0);
  ~Load() { finish(); }

  /// Waits for this many more to be accepted.
  bool advances(std::size_t count = 200);
  /// Stops, and returns the updates that were accepted, in order. Fails the test if any fate is unknown.
  std::vector<std::string> finish();
  [[nodiscard]] Position last() const { return last_; }

 private:
  std::mutex mutex_;
  std::vector<std::string> accepted_;
  std::atomic<std::size_t> accepted_count_{0};
  std::atomic<int> in_flight_{0};
  std::atomic<Position> last_{};
  std::atomic<bool> stop_{false};
  Client client_;
  std::thread thread_;
};

/// Ends the load, and checks that each host applied exactly what was accepted and has freed all of it.
void expect_agreement(Rig& rig, Load& load);

/// A processor that stays inside a read section for as long as this object lasts.
class StalledReader {
 public:
  StalledReader(const Domain& domain, const std::string& name);
  ~StalledReader();

 private:
  std::atomic<bool> inside_{false};
  std::thread thread_;
};

}  // namespace gracetree::cluster
