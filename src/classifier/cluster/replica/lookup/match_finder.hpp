// Finds the live rules with each of very many matches, for a load.
//
// Table::find_matching() reads all the rules that share a key with the match, which for a whole crowd would
// take time in proportion to the square of its size. So a crowd is copied and sorted once. What is found may
// be wrong only for matches that have been edited since the first call, and the caller resolves those again.
#pragma once

#include <map>
#include <mutex>

#include "classifier/cluster/replica/lookup/match_copy.hpp"
#include "classifier/index/search.hpp"
#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

// Any number of threads may share it.
class MatchFinder {
 public:
  using Found = RulesWithMatch;

  // `searches` is about how many will come, if any do.
  MatchFinder(const Table& live, std::uint64_t searches) : live_(live), searches_(searches) {}

  // Comes before a thread's first search, outside any section.
  void prepare(Processor& processor);
  // The caller is in a read section.
  Found find(const Match& match);
  // Overlaps the cache misses of finding up to kMostPrefetched matches.
  void prefetch(std::span<const Match> matches) const;

 private:
  const std::vector<Rule>& crowd_at(const Index& index, Probe home);

  const Table& live_;
  const std::uint64_t searches_;
  std::mutex preparing_;  // Guards the next two until prepare() has returned.
  bool is_prepared_ = false;
  std::optional<MatchCopy> copy_;
  std::mutex mutex_;  // Guards the map. Its entries never change.
  std::map<std::tuple<std::uint64_t, std::uint32_t, Fingerprint>, std::vector<Rule>>
      crowds_;  // by index and home
};

}  // namespace gracetree::classifier
