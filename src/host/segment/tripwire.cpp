#include "host/segment/tripwire.hpp"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "host/os/errors.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kPieceBytes = Tripwire::kBytes / Tripwire::kPieces;

bool allocate(const SegmentFile& file, std::size_t offset, std::size_t bytes) {
  return TEMP_FAILURE_RETRY(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                                      static_cast<off_t>(bytes))) == 0;
}

}  // namespace

bool Tripwire::is_possible(const std::filesystem::path& path) const {
  struct statfs system {};
  if (fstatfs(file_.get(), &system) != 0) throw_errno("cannot examine " + path.string(), errno);
  return (system.f_type == TMPFS_MAGIC || system.f_type == EXT4_SUPER_MAGIC) &&
         offset_ + kBytes <= file_size_limit();
}

bool Tripwire::make() const noexcept { return allocate(file_, offset_, kBytes); }

bool Tripwire::is_missing(const std::filesystem::path& path, std::uint64_t test) const {
  const blkcnt_t before = file_.examine(path).st_blocks;
  if (!allocate(file_, offset_ + test % kPieces * kPieceBytes, kPieceBytes))
    throw_errno("cannot tell whether " + path.string() + " is a restored copy", errno);
  return file_.examine(path).st_blocks - before >= blkcnt_t{kPieceBytes / 512};
}

}  // namespace gracetree::host
