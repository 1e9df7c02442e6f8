#include "cluster/protocol/coordinator/survey.hpp"

#include <numeric>

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

/// With their six gateways, the root has as many children as in the widest tree without sites.
constexpr std::size_t kFewestUnderRoot = 3;
/// A sounding may be lost, and a way that none takes counts as closed.
constexpr std::size_t kRounds = 2;
/// It spreads the handshakes out.
constexpr Duration kGap = 20ms;
/// Sites tend to come in a rush. A takeover has more urgent work, and finds routes that still serve.
constexpr Duration kAfterNewSite = 500ms;
constexpr Duration kAfterTakeover = 5s;
constexpr Duration kPeriod = 10min;

bool is_clearly_shorter(const SiteTree& tree, const SiteTree& other) {
  return tree.longest_way() * 11 / 10 + 5ms < other.longest_way();
}

}  // namespace

std::size_t Survey::fewest_under_root() const {
  const std::uint32_t children = root_.config.root_fanout;
  return children == 0 ? kFewestUnderRoot : std::max(1U, children / Seating::kGateways);
}

std::vector<Survey::Post> Survey::find_posts(const MemberSet& cover) const {
  std::vector<const Seating::Site*> sites;
  for (const Seating::Site& site : root_.ledger.seating().sites()) {
    if (!site.name.empty()) sites.push_back(&site);
  }
  std::ranges::stable_sort(sites, std::greater<>(),
                           [](const Seating::Site* site) { return site->seats.size(); });
  sites.resize(std::min(sites.size(), Routes::kMostSites));
  std::vector<Post> posts;
  for (const Seating::Site* site : sites) {
    const auto seat = std::ranges::find_if(site->seats, [&](MemberBit slot) { return cover.contains(slot); });
    if (seat != site->seats.end())
      posts.push_back({site->name, root_.ledger.in_slot(*seat).identity.address});
  }
  return posts;
}

void Survey::consider(const MemberSet& cover, Time now) {
  const Ledger& ledger = root_.ledger;
  const bool has_routes = !ledger.seating().routes().empty();
  const bool is_first = std::exchange(considered_at_, now) == kLongAgo;
  if (is_first && has_routes) not_before_ = now + kAfterTakeover;
  if (ledger.feature_level() < FeatureLevel::k0_8) return;
  std::vector<Post> posts = find_posts(cover);
  if (posts.size() <= (has_routes ? 1 : fewest_under_root())) return;
  bool has_news = std::exchange(sets_, ledger.sets()) != ledger.sets();
  for (const Post& post : posts) has_news = known_sites_.insert(post.site).second || has_news;
  if (has_news) due_at_ = now + kAfterNewSite;
  if (now < std::max(due_at_, not_before_)) return;

  posts_ = std::move(posts);
  known_sites_.clear();
  for (const Post& post : posts_) known_sites_.insert(post.site);
  ways_.clear();
  soundings_ = 0;
  due_at_ = now + kPeriod;
}

void Survey::sound() {
  const std::size_t first = soundings_++ % posts_.size();
  Sounding sounding{root_.store.head().owner};
  for (std::size_t later = first + 1; later < posts_.size(); ++later)
    sounding.onward.push_back(posts_[later].gateway);
  root_.driver.send(posts_[first].gateway, to_frame(std::move(sounding)));
}

std::optional<std::size_t> Survey::post_of(Address gateway) const {
  const auto found = std::ranges::find(posts_, gateway, &Post::gateway);
  return found == posts_.end() ? std::nullopt : std::optional<std::size_t>(found - posts_.begin());
}

void Survey::receive(Address from, const Echo& echo) {
  const std::optional<std::size_t> last = post_of(from);
  const std::optional<std::size_t> first = echo.peer == root_.store.head().owner ? last : post_of(echo.peer);
  if (first && last && *first <= *last)
    ways_[{*first, *last}] =
        Duration(std::min<std::uint64_t>(echo.round_trip_us / 2, SiteMap::kNoWay.count()));
}

std::optional<Routes> Survey::poll(const MemberSet& cover, PollClock& clock) {
  const Time now = clock.now();
  if (posts_.empty() && now - considered_at_ >= root_.config.heartbeat) consider(cover, now);
  if (posts_.empty()) return std::nullopt;
  const bool is_whole = ways_.size() == posts_.size() * (posts_.size() + 1) / 2;
  if (!is_whole && soundings_ < kRounds * posts_.size()) {
    // A round needs time for two handshakes in a row.
    if (clock.every(sounded_at_, soundings_ == posts_.size() ? root_.config.unavailable_after : kGap))
      sound();
    return std::nullopt;
  }
  if (!is_whole && !clock.due(sounded_at_ + root_.config.unavailable_after)) return std::nullopt;
  std::optional<Routes> routes = conclude();
  posts_.clear();
  return routes;
}

std::vector<std::optional<std::size_t>> Survey::logged_places(const std::vector<std::string>& sites) const {
  std::vector<std::optional<std::size_t>> above(sites.size());
  std::map<std::string_view, std::size_t> serving{{"", sites.size()}};
  for (const Route& route : root_.ledger.seating().routes()) {
    const auto site = static_cast<std::size_t>(std::ranges::find(sites, route.site) - sites.begin());
    if (site < sites.size()) above[site] = serving.at(route.above);
    serving.emplace(route.site, site < sites.size() ? site : serving.at(route.above));
  }
  return above;
}

// Each further site under the root costs its one loop two more copies of the log, which lowers the highest
// rate.
SiteTree Survey::choose_tree(const SiteMap& distances, const std::vector<std::string>& sites) const {
  const std::size_t most = root_.config.root_fanout == 0 ? Seating::kSitesUnderRoot : fewest_under_root();
  SiteTree best(distances, fewest_under_root());
  best.improve();
  if (most > fewest_under_root()) {
    SiteTree wider(distances, most);
    wider.improve();
    if (is_clearly_shorter(wider, best)) best = std::move(wider);
  }
  if (root_.ledger.seating().routes().empty()) return best;
  const SiteTree kept(distances, best.count_below(distances.root()), logged_places(sites));
  return kept.count_below(distances.root()) > most || is_clearly_shorter(best, kept) ? best : kept;
}

std::optional<Routes> Survey::conclude() const {
  std::vector<std::size_t> answered;
  std::vector<std::string> sites;
  for (std::size_t post = 0; post < posts_.size(); ++post) {
    if (!ways_.contains({post, post})) continue;
    answered.push_back(post);
    sites.push_back(posts_[post].site);
  }
  if (2 * sites.size() <= posts_.size()) return std::nullopt;
  SiteMap distances(sites.size());
  for (std::size_t a = 0; a < sites.size(); ++a) {
    for (std::size_t b = a; b < sites.size(); ++b) {
      if (const auto way = ways_.find({answered[a], answered[b]}); way != ways_.end())
        distances.set(a == b ? distances.root() : a, b, way->second);
    }
  }

  const SiteTree tree = choose_tree(distances, sites);
  const std::vector<std::optional<std::size_t>> logged = logged_places(sites);
  std::vector<std::size_t> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  if (std::ranges::all_of(order, [&](std::size_t site) { return logged[site] == tree.above(site); }))
    return std::nullopt;
  const std::vector<Duration> ways = tree.ways();
  std::ranges::stable_sort(order, {}, [&](std::size_t site) { return ways[site]; });
  Routes routes;
  for (const std::size_t site : order)
    routes.sites.push_back(
        {sites[site], tree.above(site) == distances.root() ? "" : sites[tree.above(site)]});
  root_.driver.note("arranged " + std::to_string(sites.size()) + " sites by distance; the farthest is " +
                    std::to_string(tree.longest_way() / 1ms) + " ms away through the tree");
  return routes;
}

}  // namespace gracetree::protocol
