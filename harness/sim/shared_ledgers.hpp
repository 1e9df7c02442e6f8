// One ledger for all the simulated hosts that are at the same point of the log.
//
// A ledger lists every member, so 10,000 hosts with one each would need 50 GB. It is a pure function of the
// log, so sharing changes nothing that a host sees. Small worlds do not share, and so check that too.
#pragma once

#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::sim {

class SharedLedgers {
 public:
  using Pointer = std::shared_ptr<protocol::Ledger>;

  static constexpr std::uint32_t kFewestHosts = 1500;

  Pointer open(std::string_view bytes) {
    return find_or_make(opened_[std::hash<std::string_view>()(bytes)], [&] {
      auto decoded = protocol::decode<protocol::Ledger>(bytes);
      return find_or_make(at_[decoded.point().hash],
                          [&] { return std::make_shared<protocol::Ledger>(std::move(decoded)); });
    });
  }

  Pointer after(const protocol::Ledger& ledger, const protocol::Batch& batch) {
    return find_or_make(at_[batch.point.hash], [&] {
      auto next = std::make_shared<protocol::Ledger>(ledger);
      next->apply(batch);
      return next;
    });
  }

 private:
  using Entry = std::weak_ptr<protocol::Ledger>;

  /// A parent may move on before its child has the same batch.
  static constexpr std::size_t kKept = 32;

  Pointer find_or_make(Entry& entry, const auto& make) {
    if (Pointer known = entry.lock()) return known;
    Pointer made = make();
    entry = recent_.emplace_back(made);
    if (recent_.size() > kKept) recent_.pop_front();
    return made;
  }

  std::map<std::uint64_t, Entry> at_;      ///< By the hash of the log.
  std::map<std::uint64_t, Entry> opened_;  ///< By the hash of the bytes.
  std::deque<Pointer> recent_;
};

}  // namespace gracetree::sim
