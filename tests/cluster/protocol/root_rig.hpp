// One coordinator over a store that answers at once, with the test playing every host.
#pragma once

#include <gmock/gmock.h>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

using namespace std::chrono_literals;

class RootRig : public testing::Test, private CoordinatorDriver {
 protected:
  using Content = std::map<std::string, Frame>;

  RootRig() { config.coordinators = 1; }

  static Identity host(std::uint64_t id) {
    return {"host" + std::to_string(id), static_cast<Address>(id), {id}, {1}, "", {7}};
  }

  /// Starts a new life of the coordinator, and runs until it is the root.
  void start() {
    restart();
    run_for(10ms);
    ASSERT_TRUE(status().is_root);
  }
  void restart() {
    replies_.clear();
    coordinator = Coordinator::create(config, 0, ++lives_ * 0x1234567890abcdef, *this, now);
  }
  /// Each poll takes `poll_cost`. The hosts in `answering` report all the while.
  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += poll_cost) {
      for (StoreReply& reply : std::exchange(replies_, {})) coordinator->store_replied(std::move(reply), now);
      for (const std::uint64_t id : answering) report(id);
      coordinator->poll(now);
    }
  }
  void tell(Address from, const Message& message) { coordinator->receive(from, to_frame(message), now); }
  void request(Control control) {
    tell(1, Requests{.controls = {std::move(control)}});
    run_for(100ms);
  }
  void join(std::uint64_t id) { request(Join{host(id), ledger.point().position, ""}); }
  /// Sends the next record of that host.
  void submit(std::uint64_t id, const Record& record) {
    protocol::Run run;
    run.origin = {id};
    run.session = {1};
    run.first = ledger.find({id})->accepted.next();
    run.append(record);
    tell(static_cast<Address>(id), Requests{.runs = {run}});
  }
  void report(std::uint64_t id) {
    const LogPoint& point = ledger.point();
    const auto from = static_cast<Address>(id);
    tell(from, Attach{.link = {1}, .name = host(id).name, .incarnation = {id}, .have = point});
    ProgressAck report{.link = {1}, .batches = point.batches, .offset = point.offset};
    report.claim.passed = std::min(point.position, pass_at_most);
    report.claim.cover.insert(ledger.find({id})->slot);
    tell(from, report);
  }
  [[nodiscard]] ClusterStatus status() const { return coordinator->status(now); }

  Config config;
  Time now;
  Duration poll_cost = 1ms;
  Duration clock_at_start = 1'800'000'000s;
  std::unique_ptr<Coordinator> coordinator;
  Content content;
  Ledger ledger;  ///< Of the batches in the store.
  std::vector<std::uint64_t> answering;
  Position pass_at_most{~std::uint64_t{0}};
  std::vector<std::string> alerts;
  std::map<Address, Refuse> refusals;  ///< The latest to each.
  std::vector<Frame> sent_batches;

 private:
  void send(const Address& to, Frame frame) override {
    const Message message = from_frame(*frame);
    if (const auto* refuse = std::get_if<Refuse>(&message)) refusals[to] = *refuse;
    if (std::holds_alternative<BatchBody>(message)) sent_batches.push_back(frame);
  }
  void reset(const Address& /*peer*/) override {}
  void store(StoreRequest request) override {
    const auto head = [this] { return content.contains(kHeadKey) ? *content[kHeadKey] : std::string(); };
    if (request.if_head == head()) {
      for (const auto& [key, value] : request.puts) {
        content[key] = value;
        if (key.starts_with("log/")) ledger.apply(*open_batch(value));
      }
    }
    StoreReply& reply = replies_.emplace_back(StoreReply{.id = request.id, .head = head()});
    if (!request.read) return;
    for (auto it = content.lower_bound(request.read->begin); it != content.lower_bound(request.read->end);
         ++it)
      reply.values.push_back(it->second);
  }
  [[nodiscard]] LogPoint checkpoint() const override { return {}; }
  [[nodiscard]] std::string name_of(Address /*coordinator*/) const override { return "coordinator"; }
  [[nodiscard]] std::string own_boot() const override { return "this boot"; }
  [[nodiscard]] Duration wall_clock() const override { return clock_at_start + now.time_since_epoch(); }
  void alert(const Alert& alert) override { alerts.push_back(alert.kind + " " + alert.name); }
  void note(std::string_view /*text*/) override {}

  std::vector<StoreReply> replies_;
  std::uint64_t lives_ = 0;
};

}  // namespace gracetree::protocol
