// Judges pins: no version is freed while a process holds a pin on it.
//
// A holder logs a pin after it has taken it, and before it releases it, so the logged span lies inside the
// real one. The pins of a process that is killed count until the notice of that kill.
#pragma once

#include <set>
#include <stdexcept>

#include "version_history.hpp"

namespace checker {

class Pins {
 public:
  Pins(const VersionHistory& ledger, Verdict& verdict) : ledger_(ledger), verdict_(verdict) {}

  /// Takes each event of the log, after the ledger has.
  void apply(const Event& event, const Source& author) {
    const Time now = ledger_.horizon().now();
    if (event.kind == Event::Kind::kFreed) {
      if (const auto pin = held_.lower_bound({event.value, 0});
          pin != held_.end() && pin->first == event.value) {
        verdict_.add(verdict_.violations, "event {}: {:#x} was freed while process {} had a pin on it", now,
                     event.value, pin->second);
      }
    } else if (event.kind == Event::Kind::kProcessDying || event.kind == Event::Kind::kProcessDead) {
      std::erase_if(held_, [&](const Pin& pin) { return pin.second == event.value; });
      dying_.insert(event.value);
      if (event.kind == Event::Kind::kProcessDead) dying_.erase(event.value);
    } else if (event.kind == Event::Kind::kPinned || event.kind == Event::Kind::kUnpinned) {
      const Pin pin{event.value, author.process.load()};
      if (!dying_.contains(pin.second))
        event.kind == Event::Kind::kPinned ? take(pin, now) : release(pin, now);
    }
  }

 private:
  using Pin = std::pair<Tag, std::uint64_t>;  // and its process

  void take(Pin pin, Time now) {
    const Version* const version = ledger_.find(pin.first);
    if (!ledger_.untouched(pin.first) && (version == nullptr || version->freed != kNever))
      verdict_.add(verdict_.violations, "event {}: {:#x} was pinned after its free", now, pin.first);
    held_.insert(pin);
  }
  void release(Pin pin, Time now) {
    const auto found = held_.find(pin);
    if (found == held_.end()) throw std::runtime_error(fmt::format("event {} releases no pin", now));
    held_.erase(found);
  }

  const VersionHistory& ledger_;
  Verdict& verdict_;
  std::multiset<Pin> held_;
  std::set<std::uint64_t> dying_;
};

}  // namespace checker
