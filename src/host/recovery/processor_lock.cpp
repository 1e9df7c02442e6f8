// The word has the low half of a token in bits 63..32, a 1 in bit 29, and the rest of the token below.
#include "host/recovery/processor_lock.hpp"

#include <linux/futex.h>

#include <bit>

#include "host/segment/attachment.hpp"

namespace gracetree::host {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::uint64_t kHasToken = bit(29);
constexpr int kHalf = 32;

bool is_free(std::uint64_t word, const Roster& roster) {
  if ((word & kHasToken) != 0) return !roster.goes_on(std::rotr(word ^ kHasToken, kHalf));
  return (word & FUTEX_TID_MASK) == 0;  // also once the kernel has marked it
}

}  // namespace

bool ProcessorLock::try_lock(const Processor& processor) noexcept {
  const std::uint64_t found = word_.load();
  return is_free(found, Attachment::of(processor.domain()).tracker.roster) &&
         swap_if(word_, found, std::rotl(processor.life_token(), kHalf) | kHasToken);
}

}  // namespace gracetree::host
