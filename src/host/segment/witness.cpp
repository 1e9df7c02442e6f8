#include "host/segment/witness.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>

#include "host/os/errors.hpp"
#include "host/os/race_detector.hpp"
#include "host/os/threads.hpp"
#include "host/segment/file.hpp"

namespace gracetree::host {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kThreadBits = 22;
// A thread can have only so many robust mutexes marked, and one twin would do.
constexpr unsigned kTwinsForAThread = 2;
constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

struct Label {
  std::array<char, 24> magic = {"gracetree witness 1\n"};
  FileStamp stamp{};

  bool operator==(const Label&) const = default;
};

// No domain's file has such a name, and patterns that take in the domains leave it out.
fs::path path_beside(const fs::path& segment) {
  return segment.parent_path() / std::string(".").append(segment.filename().string()).append(".witness");
}

bool as_private_as(const struct stat& status, const struct stat& segment) {
  return S_ISREG(status.st_mode) && status.st_uid == segment.st_uid &&
         (status.st_mode & ~segment.st_mode & (S_IRWXG | S_IRWXO)) == 0 &&
         (status.st_gid == segment.st_gid || (status.st_mode & S_IRWXG) == 0);
}

// A sandbox may give a process the segment's file and not the witness.
bool is_denial(int error) { return error == EACCES || error == EPERM || error == EROFS; }

// Gives the file the segment's owner, and no more access than the segment grants. A seccomp filter may kill a
// process for any fchown(), so under one only the segment's owner succeeds, and the group may be left out.
bool give_access(int file, const struct stat& segment) {
  struct stat status {};
  if (fstat(file, &status) != 0) return false;
  const gid_t group = (segment.st_mode & S_IRWXG) != 0 ? segment.st_gid : status.st_gid;
  if (status.st_uid != segment.st_uid || status.st_gid != group) {
    if (prctl(PR_GET_SECCOMP) > 0) return status.st_uid == segment.st_uid;
    if (fchown(file, segment.st_uid, group) != 0) return false;
  }
  return fchmod(file, segment.st_mode & 0660) == 0;
}

std::uint64_t own_claim(std::uint64_t process) {
  return process << kThreadBits | static_cast<std::uint64_t>(gettid());
}

}  // namespace

struct Witness::Page {
  Label label;
  Word uses;
  std::array<Twin, 63> twins;
};

void Witness::open(const fs::path& segment, const struct stat& status, const FileStamp& stamp) {
  close();
  // Without a time of birth, a later file could have the same stamp.
  if (stamp.born_ns == 0) return;
  const fs::path path = path_beside(segment);
  const auto fail = [&] { throw_errno("cannot open " + path.string(), errno); };
  struct stat found {};
  if (lstat(path.c_str(), &found) != 0) return errno == ENOENT || is_denial(errno) ? void() : fail();
  if (!as_private_as(found, status)) return;
  SegmentFile file;
  file.reset(::open(path.c_str(), O_RDWR | kOpenFlags));
  if (file.get() < 0) return errno == ENOENT || is_denial(errno) ? void() : fail();
  found = file.examine(path);
  if (!as_private_as(found, status) || found.st_size != sizeof(Page)) return;
  Label label;
  if (TEMP_FAILURE_RETRY(pread(file.get(), &label, sizeof label, 0)) < 0) fail();
  if (label != Label{.stamp = stamp}) return;
  void* const address = mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) fail();
  page_ = static_cast<Page*>(address);
}

void Witness::create(const fs::path& segment, const struct stat& status, const FileStamp& stamp) {
  if (page_ != nullptr || stamp.born_ns == 0 || !file_may_reach(sizeof(Page))) return;
  const Page page{.label = {.stamp = stamp}};
  SegmentFile file;
  file.reset(::open(segment.parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (file.get() < 0 || !give_access(file.get(), status) ||
      write(file.get(), &page, sizeof page) != sizeof page)
    return;
  const fs::path path = path_beside(segment);
  if (!file.link_as(path)) {
    open(segment, status, stamp);  // another opener's, or else that of an earlier file
    if (page_ != nullptr) return;
    remove(segment);
    file.link_as(path);
  }
  open(segment, status, stamp);
}

// One that stays behind takes a page, until a domain has the name again.
void Witness::remove(const fs::path& segment) {
  const fs::path path = path_beside(segment);
  SegmentFile file;
  file.reset(::open(path.c_str(), O_RDONLY | kOpenFlags));
  Label label;
  if (pread(file.get(), &label, sizeof label, 0) == sizeof label && label.magic == Label{}.magic)
    unlink(path.c_str());
}

void Witness::close() noexcept {
  if (page_ != nullptr) munmap(std::exchange(page_, nullptr), sizeof(Page));
}

void Witness::note_uses(std::uint64_t uses) const noexcept {
  if (page_ != nullptr) raise(page_->uses, uses);
}

std::uint64_t Witness::uses() const noexcept { return page_ != nullptr ? page_->uses.load() : 0; }

std::span<Witness::Twin> Witness::twins() const noexcept {
  return page_ != nullptr ? page_->twins : std::span<Twin>();
}

Witness::Twin* Witness::lock_twin(std::uint64_t process) const noexcept {
  // ThreadSanitizer lets a thread hold only 64 mutexes, and its places may need them all.
  if (page_ == nullptr || process >= bit(64 - kThreadBits) || detecting_races()) return nullptr;
  const std::uint64_t own = own_claim(process);
  if (std::ranges::count_if(twins(), [&](const Twin& twin) { return twin.claim == own; }) >= kTwinsForAThread)
    return nullptr;
  for (Twin& twin : twins()) {
    if (twin.claim.load() != 0 || !swap_if(twin.claim, 0, own)) continue;
    twin.life.store(0);
    make_robust(twin.mutex);
    if (pthread_mutex_trylock(&twin.mutex) == 0) return &twin;
    twin.claim.store(0);
  }
  return nullptr;
}

void Witness::begin(Twin* twin, Stay stay) noexcept {
  if (twin == nullptr) return;
  twin->domain.store(stay.domain);
  twin->life.store(stay.life);
}

Witness::Twin* Witness::end(std::uint64_t process, Stay stay) const noexcept {
  for (Twin& twin : twins()) {
    if (Stay{twin.domain, twin.life} != stay || twin.claim != own_claim(process)) continue;
    twin.life.store(0);
    return &twin;
  }
  return nullptr;
}

void Witness::unlock(Twin* twin) noexcept {
  if (twin == nullptr) return;
  pthread_mutex_unlock(&twin->mutex);
  twin->claim.store(0);
}

// Not sooner, though the twin be marked: only then is it certain that no kernel still follows its links.
void Witness::reclaim(const std::function<bool(std::uint64_t)>& has_ended) const {
  for (Twin& twin : twins()) {
    if (const std::uint64_t claim = twin.claim; claim != 0 && has_ended(claim >> kThreadBits))
      swap_if(twin.claim, claim, 0);
  }
}

bool Witness::saw_end(const std::function<bool(Stay)>& goes_on) const {
  return std::ranges::any_of(twins(), [&](Twin& twin) {
    const std::uint64_t life = twin.life;
    const Stay stay{twin.domain, life};
    const bool marked = (std::atomic_ref(twin.mutex.__data.__lock).load() & FUTEX_OWNER_DIED) != 0;
    return life != 0 && marked && twin.life == life && goes_on(stay);
  });
}

}  // namespace gracetree::host
