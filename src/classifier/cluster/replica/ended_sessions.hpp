// The sessions whose changes are refused; see RuleClient::begin_session(). A session is a position in the
// log. It ends only for the owner who ends it, which is a change's author up to any slash.
//
// Only each owner's highest are kept, and only the owners with the highest. All that are lower count as ended
// too, so none is ever forgotten.
#pragma once

#include "classifier/cluster/records/table_list.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::classifier {

// For the applier's thread. A change that a kill cuts short may be repeated.
class EndedSessions {
 public:
  explicit EndedSessions(Domain domain) : domain_(std::move(domain)) {}

  bool has(std::string_view author, std::uint64_t session);
  void add(std::string_view author, std::uint64_t session);

  SessionList all() const;
  void become(const SessionList& list);

 private:
  struct Row;
  struct Kept;
  struct GoingOn {
    std::uint64_t session = 0;
    std::string owner;
  };

  Kept* find() const;
  Kept& make() const;

  const Domain domain_;
  std::array<GoingOn, 64> going_on_{};  // some that have not ended
};

}  // namespace gracetree::classifier
