// The calling thread's processors, in this copy of the library and in others, and whether they let it wait.
#include "host/os/library_copies.hpp"
#include "host/read/sections.hpp"

namespace gracetree::host {
namespace {

thread_local Sections* first_in_thread = nullptr;
thread_local std::optional<FileId> served_file;

bool runs_frees(std::uint64_t device, std::uint64_t inode) noexcept {
  return on_service_thread() && served_file == FileId{device, inode};
}

constinit LibraryCopy own_copy{Sections::bars_wait, runs_frees};
[[gnu::constructor(101)]] void show_own_copy() noexcept { add_library_copy(own_copy); }

bool another_copy_says(decltype(&LibraryCopy::bars_wait) question, const Segment& segment) noexcept {
  if (segment.anonymous()) return false;  // which no other copy can have opened
  const FileId file = segment.file_id();
  for (const LibraryCopy* copy = newest_library_copy(); copy != nullptr; copy = copy->older) {
    if (copy != &own_copy && (copy->*question)(file.device, file.inode)) return true;
  }
  return false;
}

}  // namespace

void Sections::link() noexcept { next_in_thread_ = std::exchange(first_in_thread, this); }

void Sections::unlink() noexcept {
  Sections** link = &first_in_thread;
  while (*link != nullptr && *link != this) link = &(*link)->next_in_thread_;
  if (*link == this) *link = next_in_thread_;
}

bool Sections::bars_wait(std::uint64_t device, std::uint64_t inode) noexcept {
  for (const Sections* own = first_in_thread; own != nullptr; own = own->next_in_thread_) {
    if (own->usable() && own->tracker_.segment.file_id() == FileId{device, inode} && own->in_section())
      return true;
  }
  return false;
}

bool Sections::may_wait(const Tracker& tracker) noexcept {
  const FileId file = tracker.segment.file_id();
  return !on_service_thread() && !bars_wait(file.device, file.inode) &&
         !another_copy_says(&LibraryCopy::bars_wait, tracker.segment);
}

void Sections::tend_in_wait(const Tracker& tracker) noexcept {
  for (Sections* own = first_in_thread; own != nullptr; own = own->next_in_thread_) {
    if (!own->usable() || own->tracker_.segment.file_id() != tracker.segment.file_id()) continue;
    if (own->manual_depth() != 0 && !own->in_scope()) own->repair();
    own->catch_up();
  }
}

void Sections::begin_running_frees(const Tracker& tracker) noexcept {
  served_file = tracker.segment.file_id();
}

bool Sections::runs_frees_in_another_copy(const Tracker& tracker) noexcept {
  return another_copy_says(&LibraryCopy::runs_frees, tracker.segment);
}

bool Sections::thread_has_another_section() const noexcept {
  const Sections* own = first_in_thread;
  while (own != nullptr && (own == this || !own->usable() || !own->in_section())) own = own->next_in_thread_;
  return own != nullptr;
}

}  // namespace gracetree::host
