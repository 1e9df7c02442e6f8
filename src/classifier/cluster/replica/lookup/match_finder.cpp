#include "classifier/cluster/replica/lookup/match_finder.hpp"

#include "classifier/index/placement.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

const std::vector<Rule>& MatchFinder::crowd_at(const Index& index, Probe home) {
  const std::lock_guard lock(mutex_);
  const std::tuple name(index.id(), home.bucket, home.fingerprint);
  if (const auto known = crowds_.find(name); known != crowds_.end()) return known->second;
  std::vector<Rule> rules;
  walk(index, home, [&](const IndexEntry& entry) {
    if (TableAccess::header(live_).shows(index.stored(entry.held))) rules.push_back(*index.rule(entry.held));
    return false;
  });
  std::ranges::sort(rules, {}, [](const Rule& rule) { return std::tie(rule.key.match, rule.key.number); });
  return crowds_[name] = std::move(rules);
}

void MatchFinder::prepare(Processor& processor) {
  const std::lock_guard lock(preparing_);
  if (!std::exchange(is_prepared_, true)) copy_ = MatchCopy::of(live_, searches_, processor);
}

void MatchFinder::prefetch(std::span<const Match> matches) const {
  if (copy_) return copy_->prefetch(matches);
  const Index index = live_.index();
  if (!index) return;
  std::array<Probe, kMostPrefetched> homes;
  std::size_t count = 0;
  for (const Match& match : matches) {
    if (const auto home = likely_home(index, match)) homes[count++] = *home;
  }
  for (const Probe home : std::span(homes).first(count)) __builtin_prefetch(&index.buckets[home.bucket]);
  for (const Probe home : std::span(homes).first(count)) {
    any_in_bucket(index, home, [&](const IndexEntry& entry) {
      __builtin_prefetch(index.rule(entry.held));
      return true;
    });
  }
}

MatchFinder::Found MatchFinder::find(const Match& match) {
  if (copy_) return copy_->find(match);
  Found found;
  const auto add = [&](const Rule& rule) {
    found.several = found.several || (found.first && found.first->key != rule.key);
    if (!found.first || rule.key < found.first->key) found.first = rule;
  };
  const Index index = live_.index();
  if (!index) return found;
  for_each_taker(index, match, [&](unsigned number, const Tuple& tuple) {
    const Probe home = home_under(index, match, number, tuple);
    if (index.is_stuck(home)) {
      const std::vector<Rule>& crowd = crowd_at(index, home);
      auto rule = std::ranges::lower_bound(crowd, match, {}, [](const Rule& each) { return each.key.match; });
      for (; rule != crowd.end() && rule->key.match == match && !found.several; ++rule) add(*rule);
      return false;
    }
    return walk(index, home, [&](const IndexEntry& entry) {
      const StoredRule& version = index.stored(entry.held);
      if (version.rule.key.match == match && TableAccess::header(live_).shows(version)) add(version.rule);
      return false;
    });
  });
  return found;
}

}  // namespace gracetree::classifier
