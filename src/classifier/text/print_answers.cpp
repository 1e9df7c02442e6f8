#include "classifier/text/print_answers.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <iostream>
#include <system_error>
#include <vector>

#include "classifier/index/index.hpp"
#include "classifier/table/timed_section.hpp"
#include "classifier/text/input.hpp"

namespace gracetree::classifier {

Family families_of(const Table& table, Processor& processor, std::chrono::milliseconds timeout) {
  const TimedSection section(processor, timeout);
  const Index index = table.index();
  return index && index.has_wide_rules() ? Family::kAny : Family::kIpv4;
}

std::uint64_t print_answers(const Table& table, Processor& processor, const std::filesystem::path& packets,
                            std::FILE* out, std::chrono::milliseconds timeout) {
  std::vector<const Rule*> answers;
  const auto look_up = [&](std::span<const WidePacket> batch, std::vector<std::uint32_t>& numbers) {
    answers.resize(batch.size());
    numbers.resize(batch.size());
    const TimedSection section(processor, timeout);
    table.lookup_wide(batch, answers);
    std::ranges::transform(answers, numbers.begin(),
                           [](const Rule* rule) { return rule != nullptr ? rule->key.number : 0; });
  };
  return print_answers(look_up, families_of(table, processor, timeout), packets, out);
}

std::uint64_t print_answers(const LookUp& look_up, Family wanted, const std::filesystem::path& packets,
                            std::FILE* out) {
  constexpr std::size_t kRecordsAtOnce = 4096;
  std::vector<WidePacket> batch;
  std::vector<bool> is_ip;
  std::vector<std::uint32_t> numbers;
  std::string text;
  std::uint64_t records = 0;
  std::uint64_t unclassified = 0;

  const auto flush = [&] {
    text.clear();
    look_up(batch, numbers);
    for (std::size_t i = 0; i < batch.size(); ++i) {
      const fmt::format_int number(is_ip[i] ? numbers.at(i) : 0);
      text.append(number.data(), number.size()) += '\n';
    }
    records += batch.size();
    batch.clear();
    is_ip.clear();
    if (std::fwrite(text.data(), 1, text.size(), out) != text.size() || std::fflush(out) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write the answers");
    }
  };

  const auto add = [&](const std::optional<WidePacket>& packet) {
    batch.push_back(packet.value_or(WidePacket{}));
    is_ip.push_back(packet.has_value());
    unclassified += packet ? 0 : 1;
    if (batch.size() == kRecordsAtOnce) flush();
  };

  try {
    for_each_packet(packets, add, wanted);
  } catch (const InputError&) {
    flush();
    throw;
  }
  flush();
  if (unclassified != 0) {
    std::cerr << fmt::format("gracetree: {} of {} frames hold no whole IP header, and were given 0\n",
                             unclassified, records);
  }
  return records;
}

}  // namespace gracetree::classifier
