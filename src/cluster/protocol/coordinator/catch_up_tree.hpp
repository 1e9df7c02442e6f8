// Arranges guests that arrive together, and need the log from the same batch on, in a tree of their own.
//
// Only the first of a convoy is served by the root or a member. Each passes batches on as it gets them, so
// all catch up at once, and no machine sends more than a few copies however many have lost their memory.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class CatchUpTree {
 public:
  /// Catching up is bound by bytes and not by hops, so this tree is narrower than the members'.
  static constexpr std::uint32_t kFollowers = 3;

  explicit CatchUpTree(const Config& config)
      : followers_(std::min(config.fanout, kFollowers)), open_for_(config.link_timeout) {}

  /// The guest that this one should follow, or none if it is to lead. One that asks again has been failed by
  /// its convoy, and starts another.
  std::optional<Address> leader_for(Address guest, const Attach& attach, Time now) {
    std::erase_if(catch_up_tree_, [&](const auto& each) { return now - each.second.since >= open_for_; });
    Convoy& convoy =
        catch_up_tree_.try_emplace({attach.site, attach.have.batches}, Convoy{now}).first->second;
    std::vector<Address>& guests = convoy.guests;
    if (std::find(guests.begin(), guests.end(), guest) != guests.end()) convoy = {now};
    guests.push_back(guest);
    return guests.size() == 1 ? std::nullopt : std::optional(guests[(guests.size() - 2) / followers_]);
  }

  /// Nobody can serve this guest now, so none must be sent after it.
  void disband(Address guest, const Attach& attach) {
    const auto found = catch_up_tree_.find({attach.site, attach.have.batches});
    if (found != catch_up_tree_.end() && found->second.guests.front() == guest) catch_up_tree_.erase(found);
  }

 private:
  struct Convoy {
    Time since;
    std::vector<Address> guests;  ///< In order of arrival, so each follows an earlier one.
  };

  std::size_t followers_;
  Duration open_for_;
  /// By their site, and the number of batches that they have.
  std::map<std::pair<std::string, std::uint64_t>, Convoy> catch_up_tree_;
};

}  // namespace gracetree::protocol
