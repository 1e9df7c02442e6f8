#include "judge.hpp"

#include <stdexcept>

namespace checker {
namespace {

constexpr std::uint64_t kPrefetchAhead = 32;

}  // namespace

Judge::Judge(Input& input) : input_(input), ledger_(input, verdict_), seen_(input.streams()) {}

std::uint64_t Judge::lap() {
  const std::uint64_t before = verdict_.reads + verdict_.sections + now();
  follow_log();
  const Time began = now();
  for (StreamId stream = 0, used = input_.streams_used(); stream < used && !finished_; ++stream) {
    const std::uint64_t written = input_.source(stream).records_written.load(std::memory_order_acquire);
    if (written == seen_[stream]) continue;
    seen_[stream] = written;
    follow_log();
    judge_ended(stream, written);
  }
  ledger_.forget_before(began);
  return verdict_.reads + verdict_.sections + now() - before;
}

void Judge::follow_log() {
  const Time clock = input_.clock();
  if (clock == now()) return;
  while (now() < clock && !finished_) {
    const StreamId stream = input_.author(now() + 1);
    const Event event = input_.take_event(stream);
    ledger_.apply(stream, event);
    pins_.apply(event, input_.source(stream));
    if (event.kind == Event::Kind::kDetach) {
      end_stream(stream);
    } else if (event.kind == Event::Kind::kProcessDying) {
      dying_.try_emplace(event.value, Notice{now(), ledger_.horizon().at(now())});
    } else if (event.kind == Event::Kind::kProcessDead) {
      process_dead(event.value);
    } else if (event.kind == Event::Kind::kFinish) {
      for (StreamId other = 0, used = input_.streams_used(); other < used; ++other) end_stream(other);
      ledger_.close();
      finished_ = true;
    }
  }
  input_.consumed(now());
}

void Judge::process_dead(std::uint64_t process) {
  std::vector<StreamId> streams;
  for (StreamId stream = 0, used = input_.streams_used(); stream < used; ++stream) {
    if (input_.source(stream).process.load() == process) streams.push_back(stream);
  }
  ledger_.killed(streams);
  for (const StreamId stream : streams) end_stream(stream);
  dying_.erase(process);
}

// A section with no end was open until its process's death, which came after any notice of it.
void Judge::end_stream(StreamId stream) {
  Source& source = input_.source(stream);
  const std::uint64_t written = source.records_written.load(std::memory_order_acquire);
  judge_ended(stream, written);
  if (const std::uint64_t first = source.records_consumed.load(); first < written) {
    const auto ring = input_.records(stream);
    const auto found = dying_.find(source.process.load());
    const Notice notice = found == dying_.end() ? Notice{} : found->second;
    judge({stream, ring[first & (ring.size() - 1)].value, notice.time, kNever, notice.horizon, true},
          first + 1, written);
    source.records_consumed.store(written);
  }
  ledger_.end_stream(stream);
  source.process.store(0);
}

void Judge::judge_ended(StreamId stream, std::uint64_t written) {
  Source& source = input_.source(stream);
  const auto ring = input_.records(stream);
  const std::uint64_t mask = ring.size() - 1;
  std::uint64_t first = source.records_consumed.load(std::memory_order_relaxed);
  if (first >= written) return;
  if (written - first > ring.size()) throw std::runtime_error("a producer overran its stream");
  for (std::uint64_t next = first, fetched = first; next < written; ++next) {
    for (const std::uint64_t ahead = std::min(next + kPrefetchAhead, written); fetched < ahead; ++fetched) {
      ledger_.prefetch(ring[fetched & mask].value);
    }
    const Record& record = ring[next & mask];
    if ((record.rule == kSectionBegins) != (next == first)) {
      throw std::runtime_error(
          fmt::format("reader {} has a read or a section out of place", source.label.load()));
    }
    if (record.rule != kSectionEnds) continue;
    const Time ended = record.value;
    judge({stream, ring[first & mask].value, ended, ended, ledger_.horizon().at(ended), false}, first + 1,
          next);
    first = next + 1;
  }
  source.records_consumed.store(first, std::memory_order_release);
}

void Judge::judge(const Section& section, std::uint64_t first, std::uint64_t last) {
  ++verdict_.sections;
  verdict_.reads += last - first;
  if (section.began < section.horizon) {
    verdict_.add(verdict_.violations, "{} was still open at the free of what was retired at event {}",
                 name(section), section.horizon);
  }
  if (section.began < ledger_.restored_at()) {
    verdict_.add(verdict_.violations, "{} began before the table was restored", name(section));
  }
  const auto ring = input_.records(section.stream);
  for (; first < last; ++first) judge_read(section, ring[first & (ring.size() - 1)]);
}

inline void Judge::judge_read(const Section& section, const Record& read) {
  const Tag tag = read.value;
  const auto wrong = [&](const char* why) {
    verdict_.add(verdict_.wrong_answers, "{} expected rule {}, and read answer {} from {:#x}, {}",
                 name(section), read.rule, read.answer, tag, why);
  };
  if (ledger_.untouched(tag)) {
    if (static_cast<Rule>(tag) != read.rule) return wrong("a version of another rule");
    if (read.answer != read.rule) return wrong("which holds another answer");
    return;
  }
  if (tag == 0) {
    if (read.rule != kNoRule) wrong("which is no match");
    return;
  }
  Version* const version = ledger_.find(tag);
  // What a killed reader held may have been freed rightly, and forgotten, before its death was announced.
  if (version == nullptr && section.cut_short) return;
  if (version == nullptr || version->freed <= section.open_until) {
    return verdict_.add(verdict_.violations, "{} held {:#x} for rule {}, which was freed or never existed",
                        name(section), tag, read.rule);
  }
  if (version->rule != read.rule) return wrong("a version of another rule");
  if (version->answer != read.answer) return wrong("which holds another answer");
  if (version->unlinked <= section.began) return wrong("replaced before the section began");
  if (version->born > section.read_by || version->refused) return wrong("which had not been published");
  version->published = true;
}

std::string Judge::name(const Section& section) const {
  const Source& source = input_.source(section.stream);
  return fmt::format("the section of reader {} (process {}) from event {} to {}", source.label.load(),
                     source.process.load(), section.began, section.open_until);
}

}  // namespace checker
