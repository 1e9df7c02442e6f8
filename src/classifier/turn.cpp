#include "classifier/turn.hpp"

#include <cerrno>
#include <thread>

namespace gracetree::classifier {
namespace {

using Clock = std::chrono::steady_clock;

// What a dead holder left is found through TableHeader::closed, which a copied segment keeps too.
pthread_mutex_t* try_lock(TableLocks::Mutex& mutex) {
  const int error = pthread_mutex_trylock(&mutex.handle);
  if (error == EOWNERDEAD) pthread_mutex_consistent(&mutex.handle);
  return error == 0 || error == EOWNERDEAD ? &mutex.handle : nullptr;
}

}  // namespace

// A new mutex differs from zeroed memory only in the word that gives its kind, which never changes
// afterwards.
void prepare_locks(TableLocks& locks) {
  using Words = std::array<std::uint32_t, sizeof(pthread_mutex_t) / sizeof(std::uint32_t)>;
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_t model{};
  if (pthread_mutex_init(&model, &attributes) != 0) throw Error("this system has no robust mutexes");
  const auto words = std::bit_cast<Words>(model);
  pthread_mutex_destroy(&model);
  pthread_mutexattr_destroy(&attributes);
  const auto prepare = [&](TableLocks::Mutex& mutex) {
    auto* own = reinterpret_cast<std::atomic<std::uint32_t>*>(&mutex.handle);
    for (std::size_t i = 0; i < words.size(); ++i) {
      if (words[i] != 0 && own[i].load() == 0) own[i].store(words[i]);
    }
  };
  prepare(locks.turn);
  prepare(locks.upgrade);
  std::ranges::for_each(locks.lanes, prepare);
}

Held::Held(TableLocks::Mutex& mutex) noexcept : mutex_(try_lock(mutex)) {}

// A turn lasts well under a microsecond unless its holder has lost its core, so waiters poll.
Held::Held(TableLocks::Mutex& mutex, const std::atomic<std::uint64_t>& progress,
           std::chrono::nanoseconds patience) noexcept
    : Held(mutex) {
  using namespace std::chrono_literals;
  if (mutex_ != nullptr) [[likely]]
    return;
  std::uint64_t seen = progress.load();
  for (Clock::time_point since = Clock::now(); (mutex_ = try_lock(mutex)) == nullptr;) {
    const Clock::duration waited = Clock::now() - since;
    if (const std::uint64_t now = progress.load(); std::exchange(seen, now) != now) {
      since += waited;
    } else if (waited > patience) {
      return;
    } else if (waited > 20us) {
      std::this_thread::sleep_for(std::min<Clock::duration>(waited / 4, 1ms));
    }
  }
}

Held::~Held() {
  if (mutex_ != nullptr) pthread_mutex_unlock(mutex_);
}

Turn::Turn(const Table& table, std::chrono::nanoseconds patience) noexcept
    : header_(TableAccess::header(table)),
      held_(TableAccess::locks(table).turn, header_.totals_in_use, patience) {
  if (!held_) return;
  const std::uint32_t found = header_.closed.load(std::memory_order_relaxed);
  // Sequentially consistent, as are the loads below: pairs with Writer::commit_beside_others(), which marks
  // its lane and then reads this word. One of the two sees the other.
  header_.closed.store(found | TableHeader::kHeld |
                       ((found & TableHeader::kHeld) != 0 ? TableHeader::kInterrupted : 0));
  for (std::size_t lane = 0, lanes = header_.lanes_in_use(); lane < lanes; ++lane) {
    if (!header_.lanes[lane].busy.load()) continue;
    const Held vacated(TableAccess::locks(table).lanes[lane], header_.totals_in_use, patience);
    if (!vacated) return;
    header_.lanes[lane].busy.store(false);
  }
  alone_ = true;
}

// Release: a replacement that finds the table open sees all that this turn did.
Turn::~Turn() {
  if (held_)
    header_.closed.store(header_.closed.load(std::memory_order_relaxed) & ~TableHeader::kHeld,
                         std::memory_order_release);
}

}  // namespace gracetree::classifier
