#include "version_history.hpp"

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace checker {
namespace {

// Past this many, repeats cannot all be the work of kills, and are counted without being kept.
constexpr std::size_t kMostSuspects = 1 << 20;

}  // namespace

VersionHistory::VersionHistory(const Input& input, Verdict& verdict)
    : verdict_(verdict),
      rules_(input.rules()),
      frees_in_flight_(input.frees_in_flight()),
      touched_(rules_ / 64 + 1),
      authors_(input.streams()) {}

void VersionHistory::apply(StreamId stream, const Event& event) {
  horizon_.tick();
  in_use_ = in_use_ || event.kind <= Event::Kind::kStillLive || verdict_.sections != 0;
  switch (event.kind) {
    case Event::Kind::kReplaceBegins:
      return replace_begins(stream, event);
    case Event::Kind::kReplaceDone:
      return replace_done(stream, event.value);
    case Event::Kind::kReplaceRefused:
      return replace_refused(stream);
    case Event::Kind::kFreed:
      return freed(stream, event.value);
    case Event::Kind::kStillLive:
      return still_live(event.value);
    case Event::Kind::kRestoreBegins:
      return restore_begins();
    case Event::Kind::kRestored:
      if (create(event, true)) touch(event.rule);
      return;
    case Event::Kind::kApplying:
      return horizon_.applying(event.value);
    case Event::Kind::kNothingToApply:
      return horizon_.nothing_to_apply(event.value);
    case Event::Kind::kFreedElsewhere:
      return horizon_.freed_elsewhere(event.value);
    case Event::Kind::kPinned:
    case Event::Kind::kUnpinned:
    case Event::Kind::kDetach:
    case Event::Kind::kProcessDying:
    case Event::Kind::kProcessDead:
    case Event::Kind::kFinish:
      return;
  }
  throw std::runtime_error(fmt::format("event {} is of no known kind", now()));
}

// The version that an event names. An original enters the ledger here.
Version* VersionHistory::named(Tag tag) {
  if (!untouched(tag)) return find(tag);
  const auto rule = static_cast<Rule>(tag);
  touch(rule);
  return versions_.insert(tag, {.rule = rule, .answer = rule, .published = true});
}

bool VersionHistory::create(const Event& event, bool published) {
  const Version version{.rule = event.rule, .answer = event.answer, .born = now(), .published = published};
  const bool valid = event.rule < rules_ && event.value != 0 && event.value < kOriginalBit;
  if (valid && versions_.insert(event.value, version) != nullptr) return true;
  verdict_.add(verdict_.violations, "event {}: version {:#x} of rule {} is invalid or not new", now(),
               event.value, event.rule);
  return false;
}

// Whoever was listing the versions may have been killed. Its list is dropped, which must hide nothing else.
void VersionHistory::restore_begins() {
  if (in_use_) {
    return verdict_.add(verdict_.violations, "event {}: the table was restored after it had been in use",
                        now());
  }
  restored_at_ = now();
  versions_ = {};
  touched_ = HugeArray<std::uint64_t>(rules_ / 64 + 1);
}

void VersionHistory::replace_begins(StreamId stream, const Event& event) {
  // A replica's next writer takes up the very replacement that a killed one left open.
  for (auto [open, last] = open_attempts_.equal_range(event.rule); open != last; ++open) {
    if (open->second.tag != event.value) continue;
    authors_[stream].attempt = open->second;
    return;
  }
  create(event, false);
  authors_[stream].attempt = {event.rule, event.value, now()};
  open_attempts_.emplace(event.rule, authors_[stream].attempt);
}

VersionHistory::Attempt VersionHistory::end_attempt(StreamId stream) {
  const Attempt attempt = std::exchange(authors_[stream].attempt, {});
  const auto [first, last] = open_attempts_.equal_range(attempt.rule);
  const auto open =
      std::find_if(first, last, [&](auto& entry) { return entry.second.began == attempt.began; });
  if (open == last) throw std::runtime_error(fmt::format("event {} ends no replacement", now()));
  open_attempts_.erase(open);
  return attempt;
}

void VersionHistory::replace_done(StreamId stream, Tag retired) {
  const Attempt attempt = end_attempt(stream);
  if (Version* const fresh = find(attempt.tag)) fresh->published = true;
  Version* const old = named(retired);
  if (old == nullptr || old->rule != attempt.rule || old->retiring != kNever || old->refused) {
    return verdict_.add(verdict_.violations,
                        "event {}: retired {:#x}, which was not the live version of rule {}", now(), retired,
                        attempt.rule);
  }
  ++verdict_.accepted;
  old->published = true;
  old->retiring = attempt.began;
  old->unlinked = now();
  if (old->freed == kNever) return;
  if (old->freed < attempt.began) {
    verdict_.add(verdict_.violations, "event {}: {:#x} was freed before its retirement", old->freed, retired);
  } else {
    horizon_.raise(old->freed, attempt.began);
  }
  expiries_.push_back({now(), retired});
}

void VersionHistory::replace_refused(StreamId stream) {
  const Attempt attempt = end_attempt(stream);
  Version* const version = find(attempt.tag);
  if (version == nullptr) return;
  if (version->published) {
    verdict_.add(verdict_.wrong_answers, "event {}: {:#x} was refused after it had been seen", now(),
                 attempt.tag);
  }
  version->refused = true;
  expiries_.push_back({now(), attempt.tag});
}

void VersionHistory::freed(StreamId stream, Tag tag) {
  auto& last_frees = authors_[stream].last_frees;
  last_frees.push_back(tag);
  if (last_frees.size() > frees_in_flight_) last_frees.erase(last_frees.begin());

  Version* const version = named(tag);
  if (version == nullptr || version->freed != kNever) {
    if (extra_frees_.size() < kMostSuspects) {
      ++extra_frees_[tag];
    } else {
      ++verdict_.repeated;
    }
    return;
  }
  version->freed = now();
  if (version->retiring != kNever) {
    horizon_.raise(now(), version->retiring);
    expiries_.push_back({now(), tag});
  } else if (version->published) {
    // Its writer has yet to report, and may never. The earliest candidate gives a start that is not too late.
    Time earliest = kNever;
    for (auto [open, last] = open_attempts_.equal_range(version->rule); open != last; ++open) {
      if (open->second.tag != tag) earliest = std::min(earliest, open->second.began);
    }
    if (earliest != kNever) horizon_.raise(now(), earliest);
  }
}

void VersionHistory::still_live(Tag tag) {
  if (untouched(tag)) return;
  Version* const version = find(tag);
  if (version == nullptr || version->retiring != kNever || version->freed != kNever || version->refused) {
    return verdict_.add(verdict_.violations, "the table ends with {:#x}, which is not a live version", tag);
  }
  version->published = true;
  if (tag < kOriginalBit) {
    verdict_.table_digest += mix(mix(tag) ^ (std::uint64_t{version->rule} << 32 | version->answer));
  }
}

void VersionHistory::killed(std::span<const StreamId> streams) {
  for (const StreamId stream : streams) {
    for (const Tag tag : authors_[stream].last_frees) ++last_frees_of_killed_[tag];
  }
}

void VersionHistory::end_stream(StreamId stream) { authors_[stream] = {}; }

void VersionHistory::forget_before(Time time) {
  for (; !expiries_.empty() && expiries_.front().time < time; expiries_.pop_front()) {
    versions_.erase(expiries_.front().tag);
  }
  horizon_.forget_before(time);
}

void VersionHistory::close() {
  versions_.for_each([&](Tag, const Version& version) {
    if (version.retiring != kNever && version.freed == kNever) lost(version.rule, version.retiring);
  });
  settle_open_attempts();
  settle_repeats();
}

void VersionHistory::lost(Rule rule, Time retired) {
  verdict_.add(verdict_.lost, "the version of rule {} retired at event {} was never freed", rule, retired);
}

// A writer killed in mid-replacement never says what it retired. For each rule, every version freed with no
// retirement needs one such attempt, and every such attempt whose version was seen needs one such free.
void VersionHistory::settle_open_attempts() {
  const auto took_effect = [&](const Attempt& attempt) {
    const Version* const version = find(attempt.tag);
    return version == nullptr || version->published;  // forgotten only after being retired
  };
  versions_.for_each([&](Tag tag, const Version& version) {
    if (!version.published || version.refused || version.freed == kNever || version.retiring != kNever)
      return;
    auto best = open_attempts_.end();
    for (auto [open, last] = open_attempts_.equal_range(version.rule); open != last; ++open) {
      if (best == open_attempts_.end() || took_effect(open->second)) best = open;
    }
    if (best == open_attempts_.end()) {
      verdict_.add(verdict_.violations, "event {}: {:#x} was freed but never retired", version.freed, tag);
    } else {
      open_attempts_.erase(best);
      ++verdict_.accepted;
    }
  });
  for (const auto& [rule, attempt] : open_attempts_) {
    if (!took_effect(attempt)) continue;
    ++verdict_.accepted;
    lost(rule, attempt.began);
  }
}

// A kill can double the report of a free in progress, and so only of its victim's last frees.
void VersionHistory::settle_repeats() {
  for (const auto& [tag, extra] : extra_frees_) {
    if (extra <= last_frees_of_killed_[tag]) {
      ++verdict_.interrupted;
    } else {
      verdict_.add(verdict_.repeated, "{:#x} was freed again, or never existed", tag);
    }
  }
  verdict_.ran_once = verdict_.accepted - std::min(verdict_.accepted, verdict_.lost + verdict_.repeated);
}

}  // namespace checker
