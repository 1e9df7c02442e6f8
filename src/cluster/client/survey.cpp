#include "cluster/client/survey.hpp"

#include <set>

#include "cluster/client/session.hpp"

namespace gracetree::cluster {

// Each round hears from, or names as silent, at least the first host of each group.
Survey survey(Session& session, std::uint64_t subject, const std::vector<MemberId>& hosts) {
  const auto deadline =
      std::chrono::steady_clock::now() + std::min(session.options().timeout, Client::kForever);
  std::set<MemberId> unasked(hosts.begin(), hosts.end());
  Survey all;
  do {
    const auto round =
        session.call({{"verb", "survey"}, {"subject", subject}, {"hosts", unasked}}).get<Survey>();
    for (const auto* asked : {&round.answered, &round.silent}) {
      for (const MemberId host : *asked) unasked.erase(host);
    }
    all.add(round);
  } while (!unasked.empty() && std::chrono::steady_clock::now() < deadline);
  all.silent.insert(all.silent.end(), unasked.begin(), unasked.end());
  return all;
}

void Survey::add(const Survey& other) {
  answered.insert(answered.end(), other.answered.begin(), other.answered.end());
  silent.insert(silent.end(), other.silent.begin(), other.silent.end());
  std::vector<Tally> both(sums.size() + other.sums.size());
  std::ranges::merge(sums, other.sums, both.begin(), {}, &Tally::key, &Tally::key);
  sums.clear();
  for (const Tally& tally : both) {
    if (sums.empty() || sums.back().key != tally.key) sums.push_back({tally.key});
    std::ranges::transform(sums.back().amounts, tally.amounts, sums.back().amounts.begin(), std::plus());
  }
}

void to_json(nlohmann::json& out, const std::vector<Tally>& tallies) {
  std::vector<std::uint64_t> words;
  for (const auto& [key, amounts] : tallies)
    words.insert(words.end(), {key[0], key[1], amounts[0], amounts[1]});
  out = words;
}

void from_json(const nlohmann::json& in, std::vector<Tally>& tallies) {
  const auto words = in.get<std::vector<std::uint64_t>>();
  for (std::size_t i = 0; i + 3 < words.size(); i += 4)
    tallies.push_back({{words[i], words[i + 1]}, {words[i + 2], words[i + 3]}});
}

ProcessorCounts Client::count_processors(const std::vector<MemberId>& hosts) {
  auto [sums, answered, silent] = survey(*session_, Survey::kProcessors, hosts);
  sums.resize(2);
  return {answered.size(), sums[0].amounts[0], sums[0].amounts[1], sums[1].amounts[0]};
}

Tallies Client::add_up(std::uint32_t subject) {
  auto names = session_->call({{"verb", "hosts-to-survey"}}).get<std::map<MemberId, std::string>>();
  std::vector<MemberId> hosts(names.size());
  std::ranges::transform(names, hosts.begin(), [](const auto& host) { return host.first; });
  Survey all = survey(*session_, subject, hosts);
  std::set<std::string> missing;
  for (const MemberId host : all.silent) missing.insert(names[host]);
  return {std::move(all.sums), {missing.begin(), missing.end()}};
}

}  // namespace gracetree::cluster
