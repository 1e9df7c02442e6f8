#include "remote/backups.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "cluster/io/files.hpp"
#include "host/os/clock.hpp"
#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

namespace fs = std::filesystem;
using cluster::File;

constexpr std::size_t kBytesInPiece = 1 << 20;

// Starts empty, and is removed unless it has been renamed.
class ScratchFolder {
 public:
  explicit ScratchFolder(fs::path path) : path_(std::move(path)) {
    fs::remove_all(path_);
    cluster::make_private_directory(path_);
  }
  ~ScratchFolder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;

  const fs::path& path() const { return path_; }

 private:
  const fs::path path_;
};

}  // namespace

void send_backup(const ServedHost& host, Call& call, const v1::Scope& scope,
                 grpc::ServerWriter<v1::BackupPiece>& writer) {
  admit(call, scope, Need::kAdminister);
  // A host keeps one copy at a time, whichever of its servers sends it.
  const fs::path parent = host.config().directory_of(host.index()) / "backup";
  cluster::make_private_directory(parent);
  const File turn(parent, O_RDONLY | O_DIRECTORY);
  const auto deadline = std::chrono::steady_clock::now() + timeout_of(scope);
  while (::flock(turn.fd(), LOCK_EX | LOCK_NB) != 0) {
    call.require_wanted();
    if (std::chrono::steady_clock::now() > deadline)
      throw cluster::Error("this host is sending another backup");
    gracetree::host::sleep_for(std::chrono::milliseconds(50));
  }
  const ScratchFolder copy(parent / "sending");
  const classifier::BackupEnd end =
      classifier::create_backup(host.config(), host.index(), copy.path(), {.timeout = timeout_of(scope)});
  v1::BackupPiece piece;
  piece.set_position(static_cast<std::uint64_t>(end.position));
  piece.set_time_ms(end.time.time_since_epoch().count());
  for (const std::string& name : cluster::list_directory(copy.path())) {
    const File file(copy.path() / name, O_RDONLY);
    piece.set_file(name);
    const std::uint64_t size = file.size();
    for (std::uint64_t offset = 0; offset == 0 || offset < size; offset += kBytesInPiece) {
      piece.set_data(file.read_at(offset, std::min<std::uint64_t>(kBytesInPiece, size - offset)));
      call.require_wanted();
      if (!call.await_client([&] { return writer.Write(piece); })) call.lose_client();
    }
  }
}

classifier::BackupEnd receive_backup(Link& link, const fs::path& folder) {
  fs::path target = fs::weakly_canonical(fs::absolute(folder));
  if (!target.has_filename()) target = target.parent_path();
  if (fs::exists(target) && !(fs::is_directory(target) && fs::is_empty(target)))
    throw classifier::InputError(folder.string() +
                                 " is not empty; a backup through a server needs a new folder");
  classifier::BackupEnd end;
  link.ask([&](Connection& connection, grpc::ClientContext& context) {
    connection.follow_heartbeat();
    const ScratchFolder partial(fmt::format("{}.partial-{:x}", target.string(), cluster::random_id()));
    const auto reader = connection.stub().Backup(&context, link.scope());
    std::map<std::string, File> files;
    for (v1::BackupPiece piece; reader->Read(&piece);) {
      if (piece.file().empty() || piece.file().starts_with('.') ||
          piece.file().find('/') != std::string::npos)
        throw cluster::Error("the server named a file that no backup has");
      const File& file =
          files.try_emplace(piece.file(), partial.path() / piece.file(), O_WRONLY | O_CREAT | O_EXCL)
              .first->second;
      file.write_at(file.size(), piece.data());
      end = {cluster::Position{piece.position()}, time_of(piece.time_ms())};
    }
    grpc::Status status = reader->Finish();
    if (!status.ok()) return status;
    for (const auto& [name, file] : files) file.sync();
    cluster::sync_directory(partial.path());
    cluster::rename_durably(partial.path(), target);
    return status;
  });
  return end;
}

}  // namespace gracetree::remote
