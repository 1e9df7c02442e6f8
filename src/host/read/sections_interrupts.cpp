// The entries and exits of signal handlers, and the repair of their miscounts. sections.hpp has the argument.
#include "host/read/sections.hpp"

namespace gracetree::host {

void Sections::begin_interrupt() noexcept {
  compiler_fence();
  set_detour(kInterrupted, true);
  hold(level(), Stay::if_frequent);
  compiler_fence();
}

// Disowns the section first, or a handler that landed in release() could take the section for its own.
void Sections::end_interrupt() noexcept {
  compiler_fence();
  for (SectionState found = state_.load(); found >= in_section_until(level());) {
    if (!state_.compare_exchange_strong(found, SectionState::kIn)) continue;
    release();
    break;
  }
  compiler_fence();
}

// A trampoline counts as a guard too, so that a guard inside it does nothing. Handlers leave both counts as
// they found them, so neither needs a read-modify-write.
void Sections::enter_trampoline() noexcept {
  require_usable();
  trampolines_.store(trampolines_.load(kRelaxed) + 1, kRelaxed);
  begin_interrupt();
  ++watch_.guards;
}

void Sections::exit_trampoline(unsigned prior_depth, std::uint32_t prior_guards) noexcept {
  if (!usable()) return;
  // These differ only outside handlers, if a guard or a busy spell has begun or ended meanwhile.
  const std::uint32_t guards = --watch_.guards;
  if (prior_guards == 0 && guards != 0) hold(0, Stay::never);
  forget_lost_exits(prior_depth);
  end_interrupt();
  trampolines_.store(trampolines_.load(kRelaxed) - 1, kRelaxed);
  if (prior_guards != 0 && guards == 0) end_guard();
}

InterruptToken Sections::enter_interrupt() noexcept {
  require_usable();
  // One instruction, or it could overwrite the count of a handler that lands here and loses its exit.
  const std::uint32_t below = actor_.manual_depth.fetch_add(1, kRelaxed);
  begin_interrupt();
  const std::uint64_t token =
      next_token_.fetch_add(1, kRelaxed) << kTokenDepthBits | (below & (bit(kTokenDepthBits) - 1));
  if (below < open_tokens_.size()) open_tokens_[below].store(token, kRelaxed);
  return InterruptToken{token};
}

void Sections::exit_interrupt(InterruptToken token) noexcept {
  if (!usable()) return;
  const auto bits = static_cast<std::uint64_t>(token);
  const auto below = static_cast<std::uint32_t>(bits & (bit(kTokenDepthBits) - 1));
  if (token == InterruptToken::none || below >= manual_depth() ||
      (below < open_tokens_.size() && !swap_if(open_tokens_[below], bits, 0))) {
    tracker_.roster.events().log_miscount(id_, Cause::unmatched_exit, manual_depth(), 1);
    return;
  }
  forget_lost_exits(below + 1);
  end_interrupt();
  actor_.manual_depth.fetch_sub(1, kRelaxed);
}

// Forgets, and reports, manual entries above `depth`. They must be certain to have ended.
void Sections::forget_lost_exits(unsigned depth) noexcept {
  const std::uint32_t found = manual_depth();
  if (found <= depth) return;
  tracker_.roster.events().log_miscount(id_, Cause::lost_exit, found, found - depth);
  actor_.manual_depth.store(depth, kRelaxed);
  compiler_fence();
}

// At a safe point outside every scope. Leaves a processor that is not busy, or is in a wait, outside every
// section.
void Sections::repair() noexcept {
  if ((watch_.detour.load(kRelaxed) & kInterrupted) == 0) return;
  set_detour(kInterrupted, false);
  // Before the level falls, since the next handler has the lost exit's level.
  for (SectionState found = state_.load(); found > SectionState::kIn;)
    state_.compare_exchange_strong(found, SectionState::kIn);
  forget_lost_exits(0);
  if ((watch_.guards & SafePointWatch::kBusy) == 0 && in_section()) leave_tree();
}

}  // namespace gracetree::host
