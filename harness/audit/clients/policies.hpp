// The rules, changes and loads of the transaction audit. Each follows from its id alone, and
// auditor/policies.py works them out again.
#pragma once

#include <gracetree/classifier.hpp>

#include "client.hpp"

namespace gracetree::audit {

// Rules 1 to kSigned are replaced only by a change's first edit, whose action is the change's id. Those up to
// kLasting are never absent, and the others up to kEdited come and go. Fillers come only with loads.
constexpr std::uint32_t kSigned = 8, kLasting = 48, kEdited = 64;
constexpr std::uint32_t kFirstFiller = 1000, kProbedFillers = 32, kProbeStride = 2500;
constexpr std::uint32_t kProbes = kEdited + kProbedFillers;

constexpr Word draw(Word id, Word index) { return mix(mix(id) + index) >> 16; }

// Both forms match the rule's own packet, and no other rule's.
inline classifier::Match match_of(std::uint32_t number, bool narrow) {
  return {.source = 0x0A00'0000 + number,
          .destination = narrow ? 0xC0A8'0000 : 0,
          .source_length = 32,
          .destination_length = static_cast<std::uint8_t>(narrow ? 16 : 0)};
}

inline classifier::Packet packet_of(std::uint32_t number) {
  return {.source = 0x0A00'0000 + number, .destination = 0xC0A8'0001};
}

inline std::array<classifier::Packet, kProbes> probes() {
  std::array<classifier::Packet, kProbes> packets;
  for (std::uint32_t i = 0; i < kEdited; ++i) packets[i] = packet_of(i + 1);
  for (std::uint32_t i = 0; i < kProbedFillers; ++i)
    packets[kEdited + i] = packet_of(kFirstFiller + i * kProbeStride);
  return packets;
}

// A set of rules is known by the sum of their prints.
inline Word print_of(const classifier::Rule& rule) {
  const Word form = Word{rule.key.number} << 33 | Word{rule.key.match.destination_length != 0} << 32;
  return mix(mix(form | rule.action) + rule.version);
}

inline std::vector<classifier::RuleEdit> change_of(std::uint32_t id) {
  using classifier::Operation;
  const Word shape = draw(id, 0);
  const Word count = shape % 500 == 0 ? 600 : shape % 20 == 0 ? 30 : 1 + (shape >> 16) % 4;
  std::vector<classifier::RuleEdit> edits{
      {.number = static_cast<std::uint32_t>(1 + (shape >> 24) % kSigned), .action = id}};
  for (Word index = 1; index < count; ++index) {
    const Word bits = draw(id, index);
    const auto choice = static_cast<std::uint32_t>(bits >> 8);
    classifier::RuleEdit& edit = edits.emplace_back();
    if (bits % 8 != 0 || index > 3) {
      edit.number = kSigned + 1 + choice % (kLasting - kSigned);
      if ((bits & 16) != 0) edit.match = match_of(edit.number, (bits & 32) != 0);
      if (!edit.match || (bits & 64) != 0) edit.action = id;
      continue;
    }
    edit.number = kLasting + 1 + choice % (kEdited - kLasting);
    edit.operation = std::array{Operation::kInsert, Operation::kErase, Operation::kReplace}[(bits >> 4) % 3];
    if (edit.operation == Operation::kInsert) edit.match = match_of(edit.number, false);
    if (edit.operation != Operation::kErase) edit.action = id;
  }
  return edits;
}

// Tables of both sizes are wanted: the smaller have a compiled form, and the larger do not.
inline std::vector<classifier::RuleLine> load_of(std::uint32_t id) {
  std::vector<classifier::RuleLine> lines;
  for (std::uint32_t number = 1; number <= kEdited; ++number) {
    const Word bits = draw(id, number);
    if (number > kLasting && (bits & 1) != 0) continue;
    lines.push_back({.key = {number, match_of(number, number <= kLasting && (bits & 2) != 0)}});
    if ((bits & 4) != 0) lines.back().action = id;
  }
  const Word shape = draw(id, 0);
  const Word fillers = 1 + (shape >> 8) % (shape % 4 == 0 ? kProbedFillers * kProbeStride : 8000);
  for (std::uint32_t number = kFirstFiller; number < kFirstFiller + fillers; ++number)
    lines.push_back({.key = {number, match_of(number, false)}, .action = id, .version = 1});
  return lines;
}

}  // namespace gracetree::audit
