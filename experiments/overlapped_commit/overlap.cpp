// Two ways to overlap the commit with the wave, in the real agent. See journal/commit-before-wave.md.
// It wraps the internals of 792eef5, and builds there.
// Run gracetree-bench-overlapped as gracetree-bench, with one of these in every member's environment:
//
// OVERLAP=tentative  A batch goes down the tree while it is being committed. Hosts keep it aside until a
//                    short notice follows.
// OVERLAP=release    The root tells its children, where the writers sit, what is complete as it starts to
//                    commit that. What is complete stays so whatever becomes of the commit.
//
// The linker sends four calls here. A process has one agent, and makes them all on its event loop.
#include <cstdlib>
#include <set>

#include "cluster/agent/apply/applier.hpp"
#include "cluster/protocol/log_store.hpp"
#include "cluster/protocol/messages.hpp"

namespace gracetree::cluster {

using MakeTransport = void(Transport*, asio::io_context&, const Config&, MemberIndex, spdlog::logger&,
                           Transport::Handlers);
using Send = void(Transport*, MemberIndex, Channel, std::string_view, std::string_view);
using Commit = void(protocol::LogStore*, const protocol::Batch*, const protocol::Ledger&, bool,
                    protocol::Time);
using Apply = void(Applier*, protocol::Delivery);

MakeTransport real_make_transport asm("__real_" MAKE_TRANSPORT);
MakeTransport make_transport asm("__wrap_" MAKE_TRANSPORT);
Send real_send asm("__real_" SEND);
Send send_message asm("__wrap_" SEND);
Commit real_commit asm("__real_" COMMIT);
Commit commit asm("__wrap_" COMMIT);
Apply real_apply asm("__real_" APPLY);
Apply apply asm("__wrap_" APPLY);

namespace {

// No real message starts with these.
constexpr std::string_view kTentative = "T";
constexpr std::string_view kCommitted = "C";
constexpr std::string_view kRelease = "R";

bool is_batch(std::string_view message) {
  return message.size() > 1 &&
         static_cast<std::size_t>(message[1]) == protocol::Message(protocol::BatchBody{}).index();
}

std::uint64_t name_of(std::string_view batch) { return std::hash<std::string_view>{}(batch); }

struct Overlap {
  void to_children(std::string_view tag, std::string_view body) {
    if (!recent_children.empty()) children = std::exchange(recent_children, {});
    for (const MemberIndex child : children) real_send(transport, child, Channel::kProtocol, tag, body);
  }

  void spread(std::string_view batch) {
    to_children(kTentative, batch);
    const std::uint64_t name = name_of(batch);
    for (const MemberIndex child : children) spread_to.emplace(child, name);
  }

  // An empty batch at the same point frees without moving the replica.
  void release(protocol::Position through) const {
    if (applier == nullptr) return;
    const auto batch =
        std::make_shared<protocol::Batch>(protocol::BatchBody{.freed_through = through}, protocol::share({}));
    batch->point = delivered;
    real_apply(applier, protocol::Delivery(batch));
  }

  void receive(MemberIndex from, Channel channel, std::string_view message) {
    const std::string_view tag = channel == Channel::kProtocol ? message.substr(0, 1) : "";
    std::string_view body = message.substr(tag.size());
    if (tag == kTentative) {
      aside[name_of(body)] = body;
      spread(body);
    } else if (tag == kCommitted) {
      if (const auto batch = aside.extract(take<std::uint64_t>(body))) deliver(from, channel, batch.mapped());
    } else if (tag == kRelease) {
      release({take<std::uint64_t>(body)});
    } else {
      deliver(from, channel, message);
    }
  }

  std::string mode = secure_getenv("OVERLAP") != nullptr ? secure_getenv("OVERLAP") : "";
  Transport* transport = nullptr;
  std::size_t coordinators = 0;
  decltype(Transport::Handlers::receive) deliver;
  std::set<MemberIndex> children, recent_children;
  std::set<std::pair<MemberIndex, std::uint64_t>> spread_to;
  std::map<std::uint64_t, std::string> aside;
  Applier* applier = nullptr;
  protocol::LogPoint delivered;
  protocol::Position released;
};

Overlap& overlap() {
  static Overlap state;
  return state;
}

}  // namespace

void make_transport(Transport* transport, asio::io_context& io, const Config& config, MemberIndex self,
                    spdlog::logger& log, Transport::Handlers handlers) {
  overlap().transport = transport;
  overlap().coordinators = config.coordinator_count();
  overlap().deliver = std::exchange(handlers.receive, std::bind_front(&Overlap::receive, &overlap()));
  real_make_transport(transport, io, config, self, log, std::move(handlers));
}

void send_message(Transport* transport, MemberIndex to, Channel channel, std::string_view head,
                  std::string_view tail) {
  if (channel == Channel::kProtocol && to >= overlap().coordinators && is_batch(head)) {
    overlap().recent_children.insert(to);
    if (const std::uint64_t name = name_of(head); overlap().spread_to.erase({to, name}) != 0)
      return real_send(transport, to, channel, kCommitted, pack(name));
  }
  real_send(transport, to, channel, head, tail);
}

void commit(protocol::LogStore* store, const protocol::Batch* batch, const protocol::Ledger& ledger,
            bool sure, protocol::Time now) {
  real_commit(store, batch, ledger, sure, now);
  if (batch == nullptr) return;
  if (overlap().mode == "tentative") overlap().spread(*batch->frame);
  if (overlap().mode == "release" &&
      std::exchange(overlap().released, batch->freed_through) < batch->freed_through) {
    overlap().to_children(kRelease, pack(batch->freed_through.value));
  }
}

void apply(Applier* applier, protocol::Delivery batch) {
  overlap().applier = applier;
  overlap().delivered = batch.point();
  real_apply(applier, std::move(batch));
}

}  // namespace gracetree::cluster
