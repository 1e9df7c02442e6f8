// Puts and watches in etcd over gRPC, its fastest interface. One thread may use a connection at a time.
// The field numbers are those of etcd's rpc.proto and kv.proto.
#pragma once

#include <span>
#include <thread>

#include "cluster/store/etcd/grpc.hpp"
#include "cluster/store/etcd/protobuf.hpp"
#include "harness/fleet/layout.hpp"

namespace gracetree::bench {

class EtcdConnection {
 public:
  struct Event {
    std::string_view key;
    std::string_view value;
    std::uint64_t revision = 0;
  };

  // Members are spread over the three coordinators.
  EtcdConnection(const cluster::Config& config, cluster::MemberIndex member)
      : channel_(config.members.at(member % workload::kEtcdCoordinators), std::nullopt) {}

  // Tries until it succeeds, so the put may happen twice. Returns its revision.
  std::uint64_t put(std::string_view key, std::string_view value) {
    using namespace cluster::etcd;
    constexpr std::uint32_t kKey = 1, kValue = 2, kHeader = 1, kRevision = 3;
    for (;;) {
      try {
        const std::string reply = channel_.call("KV/Put", field(kKey, key) + field(kValue, value), kPatience);
        return number_at(bytes_at(reply, kHeader), kRevision);
      } catch (const Unavailable&) {
        std::this_thread::sleep_for(kRetryDelay);
      }
    }
  }

  // Follows every key that starts with `prefix`, from the first revision, for ever.
  [[noreturn]] void watch(char prefix, const std::function<void(std::span<const Event>)>& changed) {
    using namespace cluster::etcd;
    constexpr std::uint32_t kCreate = 1, kKey = 1, kRangeEnd = 2, kStart = 3;
    constexpr std::uint32_t kEvents = 11, kPair = 2, kRevision = 3, kValue = 5;
    const std::string range =
        field(kKey, std::string(1, prefix)) + field(kRangeEnd, std::string(1, static_cast<char>(prefix + 1)));
    std::uint64_t next = 1;
    const auto receive = [&](std::string_view message) {
      std::vector<Event> events;
      for (const std::string_view event : each_at(message, kEvents)) {
        const std::string_view pair = bytes_at(event, kPair);
        events.push_back({bytes_at(pair, kKey), bytes_at(pair, kValue), number_at(pair, kRevision)});
        next = events.back().revision + 1;
      }
      changed(events);
    };
    for (;;) {
      try {
        channel_.stream("Watch/Watch", field(kCreate, range + field(kStart, next)), kPatience, receive);
      } catch (const Unavailable&) {
        std::this_thread::sleep_for(kRetryDelay);
      }
    }
  }

 private:
  static constexpr auto kPatience = std::chrono::hours(1);
  static constexpr auto kRetryDelay = std::chrono::milliseconds(100);

  cluster::etcd::GrpcChannel channel_;
};

}  // namespace gracetree::bench
