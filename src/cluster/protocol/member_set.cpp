#include "cluster/protocol/member_set.hpp"

namespace gracetree::protocol {
namespace {

struct Stretch {
  std::uint16_t gap = 0;
  std::uint16_t length = 0;

  static void fields(auto& self, auto& visit) { visit(self.gap, self.length); }
};

}  // namespace

void MemberSet::insert(MemberBit slot) {
  if (slot / 64 >= words_.size()) words_.resize(slot / 64 + 1);
  words_[slot / 64] |= std::uint64_t{1} << (slot % 64);
}

void MemberSet::erase(MemberBit slot) {
  if (!contains(slot)) return;
  words_[slot / 64] &= ~(std::uint64_t{1} << (slot % 64));
  while (!words_.empty() && words_.back() == 0) words_.pop_back();
}

void MemberSet::merge(const MemberSet& other) {
  if (other.words_.size() > words_.size()) words_.resize(other.words_.size());
  for (std::size_t i = 0; i < other.words_.size(); ++i) words_[i] |= other.words_[i];
}

std::size_t MemberSet::count_not_in(const MemberSet& other) const {
  std::size_t count = 0;
  for (std::size_t i = 0; i < words_.size(); ++i)
    count += std::popcount(words_[i] & ~(i < other.words_.size() ? other.words_[i] : 0));
  return count;
}

MemberBit MemberSet::next(MemberBit from, bool present) const {
  for (; from / 64 < words_.size(); from = (from / 64 + 1) * 64) {
    const std::uint64_t word = (present ? words_[from / 64] : ~words_[from / 64]) >> (from % 64);
    if (word != 0) return from + std::countr_zero(word);
  }
  return from;
}

void MemberSet::fields(const MemberSet& self, Encoder& encoder) {
  std::vector<Stretch> stretches;
  MemberBit end = 0;
  for (MemberBit begin = self.next(0, true); self.contains(begin); begin = self.next(end, true)) {
    const auto gap = static_cast<std::uint16_t>(begin - end);
    end = self.next(begin, false);
    stretches.push_back({gap, static_cast<std::uint16_t>(end - begin)});
  }
  encoder(stretches);
}

void MemberSet::fields(MemberSet& self, Decoder& decoder) {
  std::vector<Stretch> stretches;
  decoder(stretches);
  MemberBit slot = 0;
  for (const Stretch& stretch : stretches) {
    slot += stretch.gap;
    const MemberBit end = slot + stretch.length;
    require(end <= kMaxMembers, "a slot is out of range");
    while (slot < end) self.insert(slot++);
  }
}

}  // namespace gracetree::protocol
