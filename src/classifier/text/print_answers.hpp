// Classifying a whole packet file, for the commands.
#pragma once

#include <cstdio>
#include <filesystem>

#include "classifier/table/table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

// The families that the table's rules may match.
Family families_of(const Table& table, Processor& processor, std::chrono::milliseconds timeout);

// Prints a line for each record of a trace or capture: the number of its rule, or 0. No input or output
// happens inside a read section. If a record is bad, the lines before it are printed and InputError is
// thrown. Frames that are not classified are counted on standard error. Returns the number of records.
// `timeout` is for each TimedSection.
std::uint64_t print_answers(const Table& table, Processor& processor, const std::filesystem::path& packets,
                            std::FILE* out, std::chrono::milliseconds timeout = std::chrono::seconds(10));

// The same, with any means of finding the rules' numbers for up to 4,096 packets. `wanted` is as in
// for_each_packet().
using LookUp = std::function<void(std::span<const WidePacket>, std::vector<std::uint32_t>& numbers)>;
std::uint64_t print_answers(const LookUp& look_up, Family wanted, const std::filesystem::path& packets,
                            std::FILE* out);

}  // namespace gracetree::classifier
