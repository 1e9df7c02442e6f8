#include "cluster/store/etcd/padding.hpp"

#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/peer_port.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kFewestEntries = 1024;
constexpr std::uint64_t kEntriesKeptByEtcd = 5000;
/// A member with no leader holds a proposal until it has one.
constexpr auto kTimeout = 2s;

void propose_idle_entries(const Config& config, MemberIndex self, std::uint64_t count) {
  // etcd skips a logged read that no client waits for.
  const auto read =
      field(etcdserverpb::InternalRaftRequest::kHeader, field(etcdserverpb::RequestHeader::kId, 1U)) +
      field(etcdserverpb::InternalRaftRequest::kRange, field(etcdserverpb::RangeRequest::kKey, "-"));
  const auto entry = field(raftpb::Message::kEntries, field(raftpb::Entry::kData, read));
  std::string entries;
  while (count-- > 0) entries += entry;
  PeerPort port(config, self, self, Deadline::clock::now() + kTimeout);
  port.deliver(raftpb::MessageType::kMsgProp, port.voter(), port.voter(), entries);
}

}  // namespace

void Padding::before_write(std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  if (owed_ >= kFewestEntries && !std::exchange(is_adding_, true))
    thread_.post([this, due = std::exchange(owed_, 0)] { add(due); });
  owed_ += bytes / kBytesPerEntry;
}

void Padding::add(std::uint64_t entries) {
  try {
    propose_idle_entries(config_, self_, std::min(entries, kEntriesKeptByEtcd));
    entries = 0;
  } catch (const std::exception&) {
    // They stay owed.
  }
  const std::lock_guard lock(mutex_);
  owed_ += entries;
  is_adding_ = false;
}

}  // namespace gracetree::cluster::etcd
