// Proof that a domain has no processor, which still holds once its file has lost its name.
//
// The directory in which the file was made is the domain's home. Each handle keeps a shared lock on the byte
// of that directory that the domain's id picks. The lock's only descriptor lies in the private table of the
// handle's sentinel, so the program can neither close it nor pass it to a child. It goes when the handle
// closes, or when the kernel has already stopped the process's other threads from returning to its code.
//
// A handle takes the lock, and then checks that the file still has its name. A prover sees that the name is
// gone, and then that the byte is free. So no handle is open, and none will be.
//
// A handle may be unable to take the lock, as when only the file is mounted into its container. Its first
// processor then voids the proof, or is refused if somebody already relies on the proof.
#pragma once

#include <atomic>
#include <filesystem>

#include "gracetree/identity.hpp"
#include "host/segment/mapping_record.hpp"

namespace gracetree::host {

class Sentinel;

// The domain's byte of its home.
constexpr off_t identity_lock_offset(const DomainId& id) {
  return (off_t{1} << 62) + static_cast<off_t>(id.words[0] >> 3);
}

// Lies in the segment.
class Home {
 public:
  // Whether a handle holds the byte of `directory`, which must be the one that `home` names. Throws Error if
  // it is another, or if a call fails.
  static bool is_locked(const std::filesystem::path& directory, FileId home, off_t byte);

  // For a process that has the segment to itself.
  void settle(const std::filesystem::path& directory) noexcept;
  // Takes the lock for as long as the sentinel lives. False if it cannot.
  bool lock(const std::filesystem::path& directory, const DomainId& id, Sentinel& holder) const noexcept;

  // False if the proof is void.
  bool rely() noexcept { return decide(Proof::relied_on); }
  // False if the proof is relied on.
  bool make_void() noexcept { return decide(Proof::none); }
  FileId directory() const noexcept { return directory_; }

 private:
  enum class Proof : std::uint64_t { none, possible, relied_on };

  bool decide(Proof wanted) noexcept {
    Proof found = Proof::possible;
    return proof_.compare_exchange_strong(found, wanted) || found == wanted;
  }

  FileId directory_;
  std::atomic<Proof> proof_;
};

}  // namespace gracetree::host
