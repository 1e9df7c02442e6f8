// judge HOSTS: joins the writers' and the readers' records, and prints a line of JSON for each period.
//
// Standard input has lines `writer HOST`, `fault HOST FROM TO`, `period NAME FROM TO`, and `flush - FROM TO`
// in order. A change belongs to each period in which it was due. A host is excused from a change that was due
// before its fault was mended, and that it lacked when the fault began. Every other host is healthy. A change
// is timed only if its writer's host is, but every refusal counts.
#include <algorithm>
#include <iostream>
#include <limits>
#include <map>
#include <vector>

#include "records.hpp"

namespace gracetree::day {
namespace {

constexpr Time kNever = std::numeric_limits<Time>::max();

float milliseconds(Time time) { return static_cast<float>(time) / 1e6F; }

// It reorders the times.
float quantile(std::vector<float>& times, double share) {
  const auto nth = times.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(times.size() - 1));
  std::ranges::nth_element(times, nth);
  return *nth;
}

struct Span {
  Time from = 0, to = 0;
};

// When one host's reader first had each revision of one table.
class Sightings {
 public:
  void add(const Sighting& sighting) { all_.push_back(sighting); }

  // Revisions are asked for in rising order, from the last rewind().
  Sighting first_with(std::uint64_t revision) {
    while (next_ < all_.size() && all_[next_].revision < revision) ++next_;
    return next_ < all_.size() ? all_[next_] : Sighting{kNever, kNever, 0, 0};
  }
  void rewind() { next_ = 0; }

 private:
  std::vector<Sighting> all_;
  std::size_t next_ = 0;
};

struct Host {
  std::vector<Sightings> tables;
  std::vector<Span> faults;

  bool is_excused(Time due, Time done) const {
    return std::ranges::any_of(faults,
                               [&](const Span& fault) { return due < fault.to && done > fault.from; });
  }
};

// How one change reached the healthy hosts' readers.
struct Spread {
  Time first = 0, half = 0, most = 0, last = 0;
  std::size_t last_host = 0;
  bool one_lacked_it = false;  // A reader looked after the healthy wait had ended, and did not have it.
};

struct Period {
  Span span;
  std::map<std::string, std::uint64_t> counts;
  std::map<std::string, std::vector<float>> times;  // in milliseconds
  std::map<std::size_t, std::uint64_t> last_hosts;
};

class Judge {
 public:
  Judge(const Shape& shape, unsigned hosts) : shape_(shape), hosts_(hosts) {
    for (unsigned host = 0; host < hosts; ++host) {
      hosts_[host].tables.resize(shape.tables);
      const auto log = shape.log<Sighting>("sightings", host);
      for (const Sighting& sighting : log.items()) hosts_[host].tables.at(sighting.table).add(sighting);
    }
  }

  void add_fault(unsigned host, Span span) { hosts_.at(host).faults.push_back(span); }
  void add_flush(Span span) {
    if (flushes_.empty() || flushes_.back().to < span.from) flushes_.push_back(span);
    flushes_.back().to = std::max(flushes_.back().to, span.to);
  }
  void add_period(std::string name, Span span) {
    periods_.emplace_back(std::move(name), Period{span, {}, {}, {}});
  }

  void judge_writer(unsigned host) {
    for (Host& each : hosts_) std::ranges::for_each(each.tables, &Sightings::rewind);
    const auto changes = shape_.log<Change>("changes", host);
    const auto namings = shape_.log<Naming>("namings", host);
    for (const Change& change : changes.items()) {
      const Time ended = std::max(change.verdict, change.healthy == 0 ? kNever : change.healthy);
      if (change.applied && hosts_.at(host).is_excused(change.due, ended)) continue;
      const Spread spread = change.applied ? spread_of(change) : Spread{};
      const bool named = change.ahead_of_some && names_healthy_host(namings.items(), change);
      for (auto& [name, period] : periods_) {
        if (change.due >= period.span.from && change.due < period.span.to)
          count(period, change, spread, named);
      }
    }
  }

  void print() {
    for (auto& [name, period] : periods_) {
      std::cout << R"({"name": ")" << name << '"';
      for (const auto& [what, count] : period.counts) std::cout << R"(, ")" << what << R"(": )" << count;
      print_means(period, "mean_of_most_", 0, 0.9);
      print_means(period, "mean_of_slowest_", 0.99, 1);
      for (auto& [what, times] : period.times) {
        std::cout << R"(, ")" << what << R"(": [)";
        for (const double share : {0.5, 0.99, 0.999, 1.0})
          std::cout << quantile(times, share) << (share < 1 ? ", " : "]");
      }
      std::cout << R"(, "last_hosts": [)";
      for (std::size_t host = 0; host < hosts_.size(); ++host)
        std::cout << (host != 0 ? ", " : "") << period.last_hosts[host];
      std::cout << "]}\n";
    }
  }

 private:
  Spread spread_of(const Change& change) {
    Spread spread;
    arrivals_.clear();
    for (std::size_t host = 0; host < hosts_.size(); ++host) {
      const Sighting seen = hosts_[host].tables[change.table].first_with(change.revision);
      if (hosts_[host].is_excused(change.due, seen.at)) continue;
      arrivals_.push_back(seen.at);
      spread.one_lacked_it |= change.healthy != 0 && seen.before > change.healthy;
      if (seen.at <= spread.last) continue;
      spread.last = seen.at;
      spread.last_host = host;
    }
    if (arrivals_.empty()) return {change.verdict, change.verdict, change.verdict, change.verdict};
    const auto when = [&](std::size_t percent) {
      const auto nth =
          arrivals_.begin() + static_cast<std::ptrdiff_t>((arrivals_.size() * percent - 1) / 100);
      std::ranges::nth_element(arrivals_, nth);
      return *nth;
    };
    spread.first = std::ranges::min(arrivals_);
    spread.half = when(50);
    spread.most = when(90);
    return spread;
  }

  // As the wait ended, or in the first answer that was asked for after that.
  bool names_healthy_host(std::span<const Naming> namings, const Change& change) const {
    for (const std::uint16_t straggler : change.stragglers) {
      if (straggler != 0 && !hosts_.at(straggler - 1U).is_excused(change.due, change.healthy)) return true;
    }
    const auto first = std::ranges::lower_bound(namings, change.healthy, {}, &Naming::asked);
    for (auto naming = first; naming != namings.end() && naming->asked == first->asked; ++naming) {
      if (naming->host != Naming::kNobody &&
          !hosts_.at(static_cast<std::size_t>(naming->host)).is_excused(change.due, naming->asked))
        return true;
    }
    return false;
  }

  // How long a coordinator's flush was under way between these times.
  Time flushing(Time from, Time to) const {
    Time total = 0;
    for (auto flush = std::ranges::lower_bound(flushes_, from, {}, &Span::to);
         flush != flushes_.end() && flush->from < to; ++flush)
      total += std::min(flush->to, to) - std::max(flush->from, from);
    return total;
  }

  // Each step's mean time, for the changes whose time until in force lies between two shares of all.
  static void print_means(const Period& period, const char* name, double from, double to) {
    const auto whole = period.times.find("in_force");
    if (whole == period.times.end()) return;
    std::vector<float> sorted = whole->second;
    const float least = quantile(sorted, from);
    const float most = quantile(sorted, to);
    for (const auto& [step, times] : period.times) {
      double sum = 0;
      double count = 0;
      for (std::size_t change = 0; change < times.size(); ++change) {
        if (whole->second[change] < least || whole->second[change] > most) continue;
        sum += times[change];
        ++count;
      }
      std::cout << R"(, ")" << name << step << R"(": )" << sum / count;
    }
  }

  void count(Period& period, const Change& change, const Spread& spread, bool named) const {
    ++period.counts["changes"];
    if (!change.applied) return void(++period.counts["refused"]);
    if (spread.last == kNever || change.healthy == 0 || change.in_force == 0)
      return void(++period.counts["unfinished"]);
    if (spread.one_lacked_it) ++period.counts["lacked"];
    if (named) ++period.counts["named"];
    if (named || spread.one_lacked_it) ++period.counts["left_out"];
    ++period.last_hosts[spread.last_host];
    const std::pair<const char*, Time> steps[] = {{"sent", change.sent},       {"verdict", change.verdict},
                                                  {"first", spread.first},     {"half", spread.half},
                                                  {"most", spread.most},       {"readers", spread.last},
                                                  {"healthy", change.healthy}, {"in_force", change.in_force}};
    for (const auto& [step, time] : steps) period.times[step].push_back(milliseconds(time - change.due));
    period.times["flushing"].push_back(
        milliseconds(flushing(change.sent, std::min(spread.first, change.verdict))));
  }

  const Shape& shape_;
  std::vector<Host> hosts_;
  std::vector<std::pair<std::string, Period>> periods_;
  std::vector<Span> flushes_;  // in order, and apart
  std::vector<Time> arrivals_;
};

}  // namespace

// shift HOST FROM AHEAD TO AHEAD: moves a host's records to the judge's clock, which was so far ahead at
// those times.
int run_shift(const Shape& shape, std::span<const std::string> words) {
  if (words.size() != 5) throw std::invalid_argument("shift needs HOST FROM AHEAD TO AHEAD");
  const auto host = static_cast<unsigned>(std::stoul(words[0]));
  const Span span{std::stoll(words[1]), std::stoll(words[3])};
  const Time ahead = std::stoll(words[2]);
  const double drift =
      static_cast<double>(std::stoll(words[4]) - ahead) / static_cast<double>(span.to - span.from);
  const auto shift = [&](auto&... times) {
    ((times += times == 0 ? 0 : ahead + static_cast<Time>(drift * static_cast<double>(times - span.from))),
     ...);
  };
  for (Sighting& each : shape.log<Sighting>("sightings", host).items()) shift(each.at, each.before);
  for (Naming& each : shape.log<Naming>("namings", host).items()) shift(each.asked);
  for (Change& each : shape.log<Change>("changes", host).items())
    shift(each.due, each.sent, each.verdict, each.healthy, each.in_force);
  return 0;
}

int run_judge(const Shape& shape, std::span<const std::string> words) {
  Judge judge(shape, static_cast<unsigned>(std::stoul(words.front())));
  std::vector<unsigned> writers;
  for (std::string kind, subject; std::cin >> kind >> subject;) {
    Span span;
    if (kind != "writer") std::cin >> span.from >> span.to;
    if (kind == "writer") writers.push_back(static_cast<unsigned>(std::stoul(subject)));
    if (kind == "fault") judge.add_fault(static_cast<unsigned>(std::stoul(subject)), span);
    if (kind == "flush") judge.add_flush(span);
    if (kind == "period") judge.add_period(subject, span);
  }
  for (const unsigned host : writers) judge.judge_writer(host);
  judge.print();
  return 0;
}

}  // namespace gracetree::day
