// What a server has told each of its sessions.
//
// A caller that answers no questions shows only that it outlived the last answer under its session. So its
// load, rollback or deletion may replace the changes that the host had by then, and no later writer's.
#pragma once

#include <map>
#include <mutex>

#include "service/service.hpp"

namespace gracetree::remote {

struct TableVersion {
  classifier::TableId id = 0;
  std::uint64_t revision = 0;

  bool operator==(const TableVersion&) const = default;
};

// Any thread may call.
class Sessions {
 public:
  // To be called before an answer is sent.
  void note_answer(std::uint64_t session, service::HostService& service);
  // The kind of the first change to the service's table since the session's last answer, expiries aside. One
  // that is forgotten counts as a load.
  std::optional<classifier::ChangeKind> first_later_change(std::uint64_t session,
                                                           service::HostService& service) const;

 private:
  std::optional<std::uint64_t> revision_at_last_answer(std::uint64_t session,
                                                       classifier::TableId table) const;

  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::vector<TableVersion>> told_;  // of the newest sessions
};

}  // namespace gracetree::remote
