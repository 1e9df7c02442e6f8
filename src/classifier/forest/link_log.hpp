// The slots that changes have lately filled or emptied. A forest follows this log, and so does its successor
// while that is planned. A table has a log from its first compilation on.
#pragma once

#include <cstring>

#include "classifier/forest/forest.hpp"

namespace gracetree::classifier {

class LinkLog {
 public:
  enum class Event : std::uint8_t { kLinked, kErased };
  struct Record {
    SlotPosition position;
    Event event;
  };

  // A small table in a small slot has a short log, whose block ends early.
  static constexpr std::uint64_t kMostRulesForShort = 512;
  static std::size_t bytes(bool is_short);
  static LinkLog& make(std::byte* block, std::uint64_t number, bool is_short) {
    std::memset(block, 0, bytes(is_short));
    LinkLog& log = *reinterpret_cast<LinkLog*>(block);
    new (&log.placeholder) Forest;
    log.id = number | (is_short ? kShortBit : 0);
    log.count_ = 1;
    return log;
  }
  bool is_short() const { return (id & kShortBit) != 0; }

  static LinkLog& of(const Forest& forest, std::byte* heap) {
    return *reinterpret_cast<LinkLog*>(heap + forest.log.offset());
  }

  std::uint64_t count() const { return count_.load(); }

  // Returns the record's number. A writer may stop anywhere: the next one finishes the count, and a late swap
  // fails.
  std::uint64_t append(Record record) {
    for (;;) {
      const std::uint64_t number = count();
      host::Word& word = records_[place_of(number)];
      prefetch_line(&records_[place_of(number + kRecordsAhead)]);
      const std::uint64_t old = word.load();
      if (count() != number) continue;
      const std::uint64_t bits = stamp_of(number) | std::uint64_t{record.event == Event::kErased} << 32 |
                                 static_cast<std::uint32_t>(record.position);
      const bool added = !has_stamp(old, number) && host::swap_if(word, old, bits);
      host::swap_if(count_, number, number + 1);
      if (added) return number;
    }
  }

  // Nothing if the record has been overwritten.
  std::optional<Record> at(std::uint64_t number) const {
    const std::uint64_t bits = records_[place_of(number)].load();
    if (!has_stamp(bits, number)) return std::nullopt;
    return Record{static_cast<SlotPosition>(bits), static_cast<Event>(bits >> 32 & 1)};
  }

  // Comes before the swap that replaces the index.
  void note_new_index() { host::raise(first_of_index_, count()); }
  // Whether the positions from this record on are of an index that the caller has loaded after count().
  bool is_of_current_index(std::uint64_t number) const { return number >= first_of_index_.load(); }

  // A new index would end a compiler's work, so none is begun for wear alone meanwhile. A compiler that has
  // died is forgotten once the log has lapped it.
  void note_reading() { read_until_.store(count() + (is_short() ? kShortSize : kSize), host::kRelaxed); }
  void note_reading_done() { read_until_.store(0, host::kRelaxed); }
  bool is_being_read() const { return count() < read_until_.load(host::kRelaxed); }

  // TableRoot::forest leads here until there is a real forest.
  Forest placeholder;
  std::uint64_t id;  // tells this log from those that have had its address

 private:
  static constexpr std::uint64_t kSize = 32'000, kShortSize = 128;
  static constexpr std::uint64_t kShortBit = std::uint64_t{1} << 63;
  static constexpr std::uint64_t kRecordsAhead = 16;
  static constexpr unsigned kStampShift = 33;

  std::size_t place_of(std::uint64_t number) const {
    return is_short() ? number % kShortSize : number % kSize;
  }
  static std::uint64_t stamp_of(std::uint64_t number) { return (number + 1) << kStampShift; }
  static bool has_stamp(std::uint64_t bits, std::uint64_t number) {
    return (bits ^ stamp_of(number)) >> kStampShift == 0;
  }

  host::Word count_;  // never 0, which Forest::missing has for none
  host::Word first_of_index_;
  host::Word read_until_;  // only advice, so it needs no order
  alignas(64) std::array<host::Word, kSize> records_;
};

inline std::size_t LinkLog::bytes(bool is_short) {
  return sizeof(LinkLog) - (is_short ? (kSize - kShortSize) * sizeof(host::Word) : 0);
}

}  // namespace gracetree::classifier
