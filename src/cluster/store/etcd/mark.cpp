// A mark has two lines. The agent writes the first, of a fixed length: where the file is, the last entry that
// etcd is known to have applied, and pairs of a coordinator and its token. The second says whether the folder
// was sealed, and has its fingerprint.
#include "cluster/store/etcd/mark.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "cluster/agent/fencing/evidence.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kHeadBytes = 512;
constexpr std::size_t kMostBytes = 64 << 10;
/// For etcd to die, and for a flush.
constexpr auto kKeeperPatience = 5s;

std::string last_line(bool is_sealed, const std::string& fingerprint) {
  return fmt::format("{} {}\n", is_sealed ? "sealed" : "bare", fingerprint);
}

}  // namespace

fs::path mark_file(const fs::path& directory, std::string_view domain) {
  return directory / fmt::format(".gracetree-mark.{}", domain);
}

// etcd ends when a write fails, so a file that is opened while it still runs has hidden no failure. The
// descriptors last as long as this process.
void keep_until_exit(pid_t etcd, const fs::path& folder) {
  if (::flock(STDOUT_FILENO, LOCK_EX) != 0) throw_errno("lock", "the mark");
  const int exit = static_cast<int>(::syscall(SYS_pidfd_open, etcd, 0));
  if (exit < 0) throw_errno("watch", "etcd");
  HeldFolder held(folder);
  if (!held.has_log()) return;
  WriterWatch writers;
  for (std::array<pollfd, 2> waits{{{exit, POLLIN, 0}, {-1, POLLIN, 0}}}; waits[0].revents == 0;) {
    const bool is_new = writers.follow(held.newest());
    if (is_new && ::poll(waits.data(), 1, 0) != 0) return;
    if (held.follow()) continue;
    waits[1].fd = writers.fd();
    ::poll(waits.data(), waits.size(), -1);
  }
  if (!held.is_in_place()) return;
  const std::string fingerprint = held.fingerprint();
  if (writers.was_only_etcd(held.newest())) fmt::print("{}", last_line(false, fingerprint));
}

std::string Mark::place_of(const File& file) const {
  struct stat found {};
  if (::fstat(file.fd(), &found) != 0) throw_errno("examine", options_.file);
  if (found.st_uid != ::geteuid()) throw Error(options_.file.string() + " belongs to another user");
  return fmt::format("{}/{}/{} ", boot_id(), options_.domain, found.st_ino);
}

std::string Mark::take() {
  std::string text;
  if (!file_ && !options_.file.empty() && fs::exists(options_.file)) try {
      const File file(options_.file, O_RDWR | O_NOFOLLOW);
      const std::string place = place_of(file);
      for (auto waited = 0ms; ::flock(file.fd(), LOCK_EX | LOCK_NB) != 0 && waited < kKeeperPatience;
           ++waited)
        host::sleep_for(1ms);
      const std::string whole = file.read_at(0, kMostBytes);
      file.truncate(0);  // A backup may be a hard link.
      if (whole.starts_with(place)) text = whole.substr(place.size());
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a file that cannot be read proves nothing
    }
  clear();
  return text;
}

void Mark::apply(const std::string& text, const Disk& disk, DiskSummary& summary) {
  const std::size_t end_of_head = text.find('\n');
  std::istringstream head(text.substr(0, end_of_head));
  std::uint64_t applied = 0;
  if (!(head >> applied) || end_of_head == text.npos) return;
  Coordinator peer = 0;
  for (std::uint64_t token = 0; head >> peer >> token;) summary.witnessed[peer] = Token{token};
  summary.is_marked = !disk.folder().empty() && summary.end.index >= applied &&
                      text.substr(end_of_head + 1) == last_line(summary.seal.has_value(), disk.fingerprint());
}

void Mark::begin() {
  clear();
  file_.emplace(options_.file, O_RDWR | O_CREAT | O_EXCL);
}

void Mark::write_head(const Disk& disk, const std::optional<Tokens>& tokens) {
  std::string head = tokens ? fmt::format("{}{}", place_of(*file_), disk.applied()) : "";
  for (const auto& [peer, token] : tokens.value_or(Tokens{}))
    head += fmt::format(" {} {}", peer, static_cast<std::uint64_t>(token));
  head.resize(kHeadBytes, ' ');
  head.back() = '\n';
  if (head != head_) file_->write_at(0, head);
  head_ = std::move(head);
}

void Mark::keep(pid_t etcd, const Disk& disk, const std::optional<Tokens>& tokens) {
  if (options_.file.empty() || options_.keeper.empty()) return;
  const bool has_keeper = keeper_ && !keeper_->exit_status();
  if (!has_keeper) begin();
  write_head(disk, tokens);
  if (has_keeper) return;
  keeper_.emplace(std::vector<std::string>{options_.keeper, "keep", std::to_string(etcd), disk.folder()},
                  options_.file, Child::Lifetime::kDetached);
}

void Mark::write(const Disk& disk, const Tokens& tokens, bool is_sealed) {
  if (options_.file.empty()) return;
  begin();
  write_head(disk, tokens);
  file_->write_at(kHeadBytes, last_line(is_sealed, disk.fingerprint()));
}

void Mark::clear() {
  end_keeper();
  if (file_) file_->truncate(0);
  file_.reset();
  head_.clear();
  // Another user's file of that name is never read.
  if (!options_.file.empty() && ::unlink(options_.file.c_str()) != 0 && errno != ENOENT && errno != EPERM)
    throw_errno("remove", options_.file);
}

void Mark::end_keeper() {
  if (keeper_ && !keeper_->exit_status()) {
    ::kill(keeper_->pid(), SIGKILL);
    while (::waitpid(keeper_->pid(), nullptr, 0) < 0 && errno == EINTR) {
    }
  }
  keeper_.reset();
}

}  // namespace gracetree::cluster::etcd
