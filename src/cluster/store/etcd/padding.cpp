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
  std::unique_lock lock(mutex_);
  const std::uint64_t due = owed_ >= kFewestEntries ? std::exchange(owed_, 0) : 0;
  owed_ += bytes / kBytesPerEntry;
  lock.unlock();
  try {
    if (due > 0) propose_idle_entries(config_, self_, std::min(due, kEntriesKeptByEtcd));
  } catch (const std::exception&) {
    lock.lock();
    owed_ += due;
  }
}

}  // namespace gracetree::cluster::etcd
