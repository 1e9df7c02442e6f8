#include "cluster/rig.hpp"

#include <istream>
#include <ostream>

namespace gracetree::cluster {

void ListReplica::apply(const Record& record) {
  if (record.update == "poison" && poisoned) throw Error("poisoned");
  if (record.update.starts_with('#')) return;
  if (record.interrupted) ++interrupted;
  const std::lock_guard lock(mutex_);
  updates_.emplace_back(record.update);
}

Verdict ListReplica::decide(const Record& record) {
  const bool rejected = record.update.starts_with('!');
  if (!rejected) apply(record);
  const std::lock_guard lock(mutex_);
  return {rejected ? 7U : 0U, updates_.size()};
}

void ListReplica::snapshot(std::ostream& out) {
  for (const auto& update : updates()) out << update << '\n';
}

void ListReplica::restore(std::istream& in) {
  ++restores;
  const std::lock_guard lock(mutex_);
  updates_.clear();
  for (std::string line; std::getline(in, line);) updates_.push_back(line);
}

std::vector<std::string> ListReplica::updates() const {
  const std::lock_guard lock(mutex_);
  return updates_;
}

Rig::Rig(std::size_t hosts, std::size_t coordinators)
    : config(Config::loopback(hosts, folder.path(), coordinators)), nodes_(config.members.size()) {
  config.fanout = 2;
}

Rig::~Rig() {
  for (auto& node : nodes_) {
    if (node.agent) node.agent->stop();
  }
  for (MemberIndex member = 0; member < nodes_.size(); ++member) lose_memory(member);
}

void Rig::start(MemberIndex member) {
  auto& node = nodes_.at(member);
  if (!node.domain) {
    const auto name = std::to_string(random_id());
    node.domain = Domain::open(name, {.heap_bytes = 64 << 20, .max_processors = 64, .log_reports = false});
    Domain::remove(name);
    node.replica = make_replica();
  }
  AgentOptions options{.handlers = handlers};
  options.link_up = [this, member](MemberIndex peer) {
    return nodes_[member].cut_off == nodes_[peer].cut_off;
  };
  options.events.report = [this](const Report& report) {
    const std::lock_guard lock(mutex_);
    reports_.push_back(report);
  };
  node.failed = false;
  auto& agent = node.agent.emplace(config, member, *node.domain, *node.replica, std::move(options));
  node.thread = std::thread([&] {
    try {
      agent.run();
    } catch (const Error&) {
      node.failed = true;
    }
  });
}

void Rig::start_all() {
  for (MemberIndex member = 0; member < nodes_.size(); ++member) start(member);
  for (MemberIndex member = 0; member < nodes_.size(); ++member) ASSERT_TRUE(joins(member));
}

void Rig::stop(MemberIndex member) {
  auto& node = nodes_.at(member);
  if (!node.agent) return;
  node.agent->stop();
  node.thread.join();
  node.agent.reset();
}

void Rig::lose_memory(MemberIndex member) {
  stop(member);
  nodes_[member].domain.reset();
}

void Rig::lose_disk(MemberIndex member) {
  lose_memory(member);
  fs::remove_all(config.directory_of(member));
}

MemberIndex Rig::root() {
  MemberIndex found = 0;
  EXPECT_TRUE(eventually([&] {
    for (found = 0; found < config.coordinator_count(); ++found) {
      if (const auto& agent = nodes_[found].agent; agent && agent->status().is_root()) return true;
    }
    return false;
  }));
  return found;
}

bool Rig::joins(MemberIndex member) {
  return eventually([&] {
    const auto& agent = nodes_[member].agent;
    if (!agent) return false;
    const auto status = agent->status();
    return status.state == "joined" || status.state == "root" || status.state == "standby";
  });
}

std::vector<std::string> Rig::named(std::string_view kind) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& report : reports_) {
    if (report.kind == kind) names.push_back(report.name);
  }
  return names;
}

Load::Load(const Config& config, MemberIndex member, std::size_t padding)
    : client_(config, member, {.timeout = 60s}) {
  thread_ = std::thread([this, member, padding] {
    for (std::size_t number = 0; !stop_; ++number) {
      if (number % 8 == 0) std::this_thread::sleep_for(2ms);
      if (in_flight_ > 1000) continue;
      const auto update = std::to_string(member) + ":" + std::to_string(number) + std::string(padding, '.');
      ++in_flight_;
      client_.submit({.update = update, .retired_bytes = 16}, [this, update](Receipt receipt) {
        EXPECT_NE(receipt.outcome, Outcome::kUnknown);
        if (receipt) {
          EXPECT_GT(receipt.position, last_.exchange(receipt.position));
          const std::lock_guard lock(mutex_);
          accepted_.push_back(update);
          ++accepted_count_;
        }
        --in_flight_;
      });
    }
  });
}

bool Load::advances(std::size_t count) {
  const auto target = accepted_count_ + count;
  return eventually([&] { return accepted_count_ >= target; });
}

std::vector<std::string> Load::finish() {
  if (!stop_.exchange(true)) thread_.join();
  EXPECT_TRUE(eventually([&] { return in_flight_ == 0; }));
  const std::lock_guard lock(mutex_);
  return accepted_;
}

void expect_agreement(Rig& rig, Load& load) {
  ASSERT_TRUE(load.advances());
  const auto accepted = load.finish();
  for (auto host = rig.host(0); host < rig.config.members.size(); ++host) {
    if (!rig[host].agent) continue;
    ASSERT_TRUE(eventually([&] { return rig[host].replica->released >= load.last(); })) << "member " << host;
    EXPECT_TRUE(rig[host].replica->updates() == accepted) << "member " << host;
  }
}

StalledReader::StalledReader(const Domain& domain, const std::string& name)
    : thread_([this, domain, name] {
        Processor processor(domain, name);
        processor.busy();
        inside_ = true;
        inside_.notify_all();
        inside_.wait(true);
        processor.offline();
      }) {
  inside_.wait(false);
}

StalledReader::~StalledReader() {
  inside_ = false;
  inside_.notify_all();
  thread_.join();
}

}  // namespace gracetree::cluster
