// The word has the low half of a token in bits 63..32, a 1 in bit 29, and the rest of the token below.
// Without that bit it is free. Tables of release 0.4.0 may have a dead thread's id there.
#include "host/recovery/processor_lock.hpp"

#include <bit>

#include "host/segment/attachment.hpp"

namespace gracetree::host {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::uint64_t kHasToken = bit(29);
constexpr int kHalf = 32;

bool is_free(std::uint64_t word, const Roster& roster) {
  return (word & kHasToken) == 0 || !roster.goes_on(std::rotr(word ^ kHasToken, kHalf));
}

}  // namespace

bool ProcessorLock::try_lock(const Processor& processor) noexcept {
  const std::uint64_t found = word_.load();
  return is_free(found, Attachment::of(processor.domain()).tracker.roster) &&
         swap_if(word_, found, std::rotl(processor.life_token(), kHalf) | kHasToken);
}

}  // namespace gracetree::host
