#include "classifier/cluster/replica/lookup/staged_table.hpp"

#include <algorithm>

#include "classifier/bulk_sections.hpp"
#include "classifier/in_order.hpp"
#include "classifier/table/layout.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kProcessorName = "load";
constexpr std::size_t kMatchesInSection = 32;
// So few matches hold up the applier for about a millisecond.
constexpr std::size_t kShortBacklog = 2048;

template <typename Item>
void drop_repeats(std::vector<Item>& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

// Sorting brings together the matches of a crowd, which is read once for each part.
template <typename Visit>
void for_each_sorted_part(std::vector<Match>& matches, Visit visit) {
  drop_repeats(matches);
  for (std::size_t first = 0; first < matches.size(); first += kShortBacklog)
    visit(std::span(matches).subspan(first, std::min(kShortBacklog, matches.size() - first)));
}

const Match& match_of(const StoredRule* version) { return version->rule.key.match; }

// The versions that have one of the sorted `matches`, by match and then by number. With a `header`, only
// those that it shows. Each chain of buckets is walked once, however many of the matches it holds.
std::vector<StoredRule*> find_versions(const Index& index, std::span<const Match> matches,
                                       const TableHeader* header) {
  std::vector<StoredRule*> found;
  if (!index) return found;
  std::vector<std::pair<std::uint32_t, Fingerprint>> homes;
  for (const Match& match : matches) {
    for_each_taker(index, match, [&](unsigned number, const Tuple& tuple) {
      const Probe home = home_under(index, match, number, tuple);
      homes.emplace_back(home.bucket, home.fingerprint);
      return false;
    });
  }
  drop_repeats(homes);
  for (const auto& [bucket, fingerprint] : homes) {
    walk(index, {bucket, fingerprint}, [&](const IndexEntry& entry) {
      StoredRule& version = index.stored(entry.held);
      if (std::ranges::binary_search(matches, match_of(&version)) &&
          (header == nullptr || header->shows(version)))
        found.push_back(&version);
      return false;
    });
  }
  const auto order = [](const StoredRule* each) { return std::tie(match_of(each), each->rule.key.number); };
  std::ranges::sort(found, {}, order);
  const auto same = [&](const StoredRule* a, const StoredRule* b) { return order(a) == order(b); };
  found.erase(std::unique(found.begin(), found.end(), same), found.end());
  return found;
}

}  // namespace

bool StagedTable::build(ImageReader& image, const std::stop_token& stop) {
  const Totals& totals = image.totals();
  // Rules that come into an empty table later are noted like any other edit.
  auto finder = live_.totals().rules != 0 ? std::make_unique<MatchFinder>(live_, totals.rules) : nullptr;
  auto builder = std::make_unique<TableBuilder>(live_, totals.rules, BuildOptions{threads_, totals.bytes});
  std::vector<Match> shared;
  InOrder<Piece> resolvers(threads_for_image(threads_, totals.rules), [&](const Piece& piece) {
    tally_.add(piece.sizes, totals);
    given_.insert(given_.end(), piece.given.begin(), piece.given.end());
    builder->add(piece.rules);
    shared.insert(shared.end(), piece.shared.begin(), piece.shared.end());
  });
  for (ImagePiece piece; !(piece = image.next()).blocks.empty();) {
    if (abandoned_ || stop.stop_requested()) return false;
    resolvers.add(
        [this, finder = finder.get(), piece = std::move(piece)] { return resolve_piece(piece, finder); });
  }
  resolvers.finish();
  finder.reset();
  tally_.end(image);
  builder->finish();
  drop_repeats(shared);  // Each of the lines that share a match has entered it.
  note_edited(shared);
  return resolve_backlog(builder, stop);
}

StagedTable::Piece StagedTable::resolve_piece(const ImagePiece& encoded, MatchFinder* finder) const {
  const std::vector<ImageRule> rules = encoded.decode();
  Piece piece{.sizes = ImageTally::sizes_of(rules)};
  piece.rules.reserve(rules.size());
  const auto add = [&](const ImageRule& rule) {
    const RuleLine& line = rule.line;
    const Given given{line.key, line.action.has_value(), line.version != 0};
    if (piece.given.empty() || piece.given.back().action != given.action ||
        piece.given.back().version != given.version) {
      piece.given.push_back(given);
    }
    const bool takes = finder != nullptr && !(given.action && given.version);
    const MatchFinder::Found old = takes ? finder->find(line.key.match) : MatchFinder::Found{};
    if (old.several) piece.shared.push_back(line.key.match);
    piece.rules.push_back({resolve_line(line, old.first ? &*old.first : nullptr), rule.bytes, line.details});
  };
  const auto lacks_fields = [](const ImageRule& rule) { return !rule.line.action || rule.line.version == 0; };
  if (finder != nullptr && std::ranges::any_of(rules, lacks_fields)) {
    Processor processor(live_.domain(), kProcessorName, Admission::exempt);
    finder->prepare(processor);
    BulkSections sections(processor);
    std::vector<Match> wanted;
    for (std::size_t first = 0; first < rules.size(); first += kMatchesInSection) {
      const auto some = std::span(rules).subspan(first, std::min(kMatchesInSection, rules.size() - first));
      wanted.clear();
      for (const ImageRule& rule : some) {
        if (lacks_fields(rule)) wanted.push_back(rule.line.key.match);
      }
      const Guard guard = sections.enter();
      finder->prefetch(wanted);
      std::ranges::for_each(some, add);
    }
  } else {
    std::ranges::for_each(rules, add);
  }
  return piece;
}

bool StagedTable::takes_from_live() const {
  return !std::ranges::all_of(given_, [](const Given& given) { return given.action && given.version; });
}

// Works off what the applier noted during the build, and hands the builder over when little is left. If
// edits come faster than they are resolved, the applier takes over, which slows the edits.
bool StagedTable::resolve_backlog(std::unique_ptr<TableBuilder>& builder, const std::stop_token& stop) {
  if (!takes_from_live()) given_.clear();
  Processor processor(live_.domain(), kProcessorName, Admission::exempt);
  BulkSections sections(processor);
  for (std::size_t last = SIZE_MAX;;) {
    std::unique_lock lock(mutex_);
    if (abandoned_ || stop.stop_requested()) return false;
    if (given_.empty() || backlog_.size() <= kShortBacklog || backlog_.size() >= last) {
      builder_ = std::move(builder);
      return true;
    }
    std::vector<Match> matches = std::exchange(backlog_, {});
    lock.unlock();
    last = matches.size();
    for_each_sorted_part(matches, [&](std::span<const Match> part) {
      const Guard guard = sections.enter();
      resolve_again(*builder, part);
    });
  }
}

// The live rules may be found wrongly only for a match that is being edited, and so will be noted again.
void StagedTable::resolve_again(TableBuilder& builder, std::span<const Match> matches) {
  const std::vector<StoredRule*> lines = find_versions(TableAccess::index(builder), matches, nullptr);
  if (lines.empty()) return;
  const std::vector<StoredRule*> live = find_versions(live_.index(), matches, &TableAccess::header(live_));
  for (auto line = lines.begin(); line != lines.end();) {
    const Match match = match_of(*line);
    const std::span old(std::ranges::lower_bound(live, match, {}, match_of),
                        std::ranges::upper_bound(live, match, {}, match_of));
    for (std::size_t index = 0; line != lines.end() && match_of(*line) == match; ++line, ++index) {
      Rule& rule = (*line)->rule;
      const Given& given = *std::prev(std::ranges::upper_bound(given_, rule.key, {}, &Given::from));
      rule = resolve_line({rule.key, given.action ? std::optional(rule.action) : std::nullopt,
                           given.version ? rule.version : 0},
                          old.empty() ? nullptr : &old[std::min(index, old.size() - 1)]->rule);
    }
  }
}

void StagedTable::note_edited(std::span<const Match> matches) {
  const std::lock_guard lock(mutex_);
  if (abandoned_) return;
  backlog_.insert(backlog_.end(), matches.begin(), matches.end());
  if (!builder_) return;
  // The caller is in a section, or keeps all others from retiring rules.
  if (!given_.empty())
    for_each_sorted_part(backlog_, [&](std::span<const Match> part) { resolve_again(*builder_, part); });
  backlog_.clear();
}

void StagedTable::abandon() {
  const std::lock_guard lock(mutex_);
  abandoned_ = true;
  backlog_ = {};
  builder_.reset();
}

TableBuilder* StagedTable::builder() {
  note_edited({});
  const std::lock_guard lock(mutex_);
  return builder_.get();
}

}  // namespace gracetree::classifier
