#include "host/segment/sentinel.hpp"

#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "gracetree/types.hpp"
#include "host/os/atomics.hpp"
#include "host/os/errors.hpp"

namespace gracetree::host {
namespace {

// Neither held nor free. The kernel may know of a word only while it is this thread's, since a thread in
// another pid namespace can have the same id. A kill in those few instructions wastes the word.
constexpr std::uint32_t kReserved = FUTEX_WAITERS;
constexpr std::uint32_t kOverwritten = FUTEX_TID_MASK;  // held for good, since no thread has this id

robust_list_head* map_empty_list() {
  void* const page =
      mmap(nullptr, sizeof(robust_list_head), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw_errno("cannot map a page for the domain's sentinel", errno);
  auto* const list = static_cast<robust_list_head*>(page);
  list->list.next = &list->list;
  return list;
}

}  // namespace

Sentinel::Sentinel(std::span<Futex> words, const ServiceCores& cores) : list_(map_empty_list()) {
  const auto holding = std::make_shared<std::promise<bool>>();
  std::future<bool> result = holding->get_future();
  thread_ = start_service("gracetree-hold", cores, [this, words, holding] {
    word_ = hold_one(words);
    has_own_table_ = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0;
    holding->set_value(word_ != nullptr);
    if (word_ == nullptr) return;
    serve();
    if (has_own_table_) close_range(0, ~0U, 0);  // join() may return before the kernel would close them
    release(*word_);
  });
  if (result.get()) return;
  thread_.join();
  throw Error("the domain already has " + std::to_string(words.size()) + " handles open");
}

bool Sentinel::any_was_overwritten(std::span<const Futex> words) noexcept {
  return std::ranges::any_of(words, [](const Futex& word) { return word.load(kRelaxed) == kOverwritten; });
}

// A kill or an exec can end the sentinel a moment before the caller, and so change the word too. The caller
// then never returns from waiting for the sentinel.
void Sentinel::end_if_overwritten() noexcept {
  if (word_->load(kRelaxed) == holder_) [[likely]]
    return;
  run([this] { word_->store(kOverwritten); });
  die("a copy was written over the segment of an open domain; remove the segment, and restore the copy "
      "again");
}

Sentinel::~Sentinel() {
  end_if_overwritten();
  job_ = nullptr;
  futex_signal(posted_, kEveryone);
  thread_.join();
}

template <class Job>
void Sentinel::run(const Job& job) noexcept {
  const std::scoped_lock alone(caller_);
  const std::uint32_t before = done_;
  job_ = std::cref(job);
  futex_signal(posted_, kEveryone);
  while (done_ == before) futex_wait(done_, before, 24h);
}

void Sentinel::serve() noexcept {
  for (std::uint32_t served = 0;; ++served) {
    while (posted_ == served) futex_wait(posted_, served, 24h);
    if (!job_) return;
    job_();
    futex_signal(done_, kEveryone);
  }
}

// A wrapper of open(), such as a sanitizer's, would take the number for one of the process's table.
std::optional<Sentinel::KeptFile> Sentinel::keep(const std::filesystem::path& path,
                                                 FileId expected) noexcept {
  if (!has_own_table_) return std::nullopt;
  std::optional<KeptFile> kept;
  run([&] {
    const auto file =
        static_cast<int>(syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY));
    struct stat status {};
    if (syscall(SYS_newfstatat, file, "", &status, AT_EMPTY_PATH) == 0 &&
        FileId{status.st_dev, status.st_ino} == expected)
      kept = KeptFile{file};
  });
  return kept;
}

bool Sentinel::control(KeptFile file, int command, struct flock& lock) noexcept {
  bool succeeded = false;
  run([&] { succeeded = fcntl(static_cast<int>(file), command, &lock) == 0; });
  return succeeded;
}

// The list stays empty, and the word is its pending operation, which needs no link beside the word.
Futex* Sentinel::hold_one(std::span<Futex> words) noexcept {
  syscall(SYS_set_robust_list, list_.get(), sizeof(robust_list_head));  // as glibc does for every thread
  holder_ = static_cast<std::uint32_t>(gettid());
  for (Futex& word : words) {
    std::uint32_t found = word.load();
    if (is_held(found) || found == kReserved || !word.compare_exchange_strong(found, kReserved)) continue;
    std::atomic_ref(list_->list_op_pending).store(reinterpret_cast<robust_list*>(&word));
    word.store(holder_);
    return &word;
  }
  return nullptr;
}

void Sentinel::release(Futex& word) noexcept {
  word.store(kReserved);
  std::atomic_ref(list_->list_op_pending).store(nullptr);
  word.store(0);
}

void Sentinel::Unmap::operator()(robust_list_head* list) const noexcept { munmap(list, sizeof *list); }

}  // namespace gracetree::host
