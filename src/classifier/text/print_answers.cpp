#include "classifier/text/print_answers.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>
#include <vector>

#include "classifier/table/timed_section.hpp"
#include "classifier/text/input.hpp"

namespace gracetree::classifier {

std::uint64_t print_answers(const Table& table, Processor& processor, const std::filesystem::path& packets,
                            std::FILE* out, std::chrono::milliseconds timeout) {
  constexpr std::size_t kRecordsAtOnce = 4096;
  std::vector<Packet> batch;
  std::vector<bool> is_ipv4;
  std::vector<const Rule*> answers(kRecordsAtOnce);
  std::string text;
  std::uint64_t records = 0;
  std::uint64_t unclassified = 0;

  const auto flush = [&] {
    text.clear();
    {
      const TimedSection section(processor, timeout);
      table.lookup(batch, answers);
      for (std::size_t i = 0; i < batch.size(); ++i) {
        const fmt::format_int number(is_ipv4[i] && answers[i] != nullptr ? answers[i]->key.number : 0);
        text.append(number.data(), number.size()) += '\n';
      }
    }
    records += batch.size();
    batch.clear();
    is_ipv4.clear();
    if (std::fwrite(text.data(), 1, text.size(), out) != text.size() || std::fflush(out) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write the answers");
    }
  };

  try {
    for_each_packet(packets, [&](const std::optional<Packet>& packet) {
      batch.push_back(packet.value_or(Packet{}));
      is_ipv4.push_back(packet.has_value());
      unclassified += packet ? 0 : 1;
      if (batch.size() == kRecordsAtOnce) flush();
    });
  } catch (const InputError&) {
    flush();
    throw;
  }
  flush();
  if (unclassified != 0) {
    fmt::print(stderr, "gracetree: {} of {} frames hold no whole IPv4 header, and were given 0\n",
               unclassified, records);
  }
  return records;
}

}  // namespace gracetree::classifier
