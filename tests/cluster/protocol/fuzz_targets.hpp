// What the fuzzers try, and sound inputs to start from. Each returns whether the input was taken, and throws
// std::logic_error if something that it took is inconsistent.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace gracetree::fuzz {

bool try_frame(std::string_view bytes);
bool try_ledger(std::string_view bytes);
bool try_checkpoint(std::string_view bytes);

std::vector<std::string> sample_frames();
std::string sample_ledger();
std::string sample_checkpoint();

}  // namespace gracetree::fuzz
