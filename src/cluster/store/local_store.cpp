#include "cluster/store/local_store.hpp"

#include <fmt/format.h>
#include <sqlite3.h>

#include <map>
#include <mutex>

#include "cluster/io/bytes.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::uint64_t kPageBytes = 16384;
/// The next writes reuse these.
constexpr std::uint64_t kSparePages = (8 << 20) / kPageBytes;
/// A database of a release before 0.7.0 shrinks only by being written anew, which waits until it is this
/// small.
constexpr std::uint64_t kMostPagesToRewrite = (32 << 20) / kPageBytes;

class LocalStore : public Store {
 public:
  explicit LocalStore(std::filesystem::path file, bool peeks = false)
      : file_(std::move(file)), peeks_(peeks) {
    open();
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    const std::lock_guard lock(mutex_);
    if (must_open_) open();
    if (request.if_head == head()) write(request);
    protocol::StoreReply reply{.head = head()};
    if (request.read) {
      reply.values = run("SELECT value FROM store WHERE key >= ? AND key < ? ORDER BY key",
                         {request.read->begin, request.read->end});
    }
    return reply;
  }

  [[nodiscard]] StoreHealth health() const override {
    return {.serving = true, .database_bytes = std::filesystem::file_size(file_)};
  }

  void shrink(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    if (must_open_) open();
    const std::uint64_t unused = number("PRAGMA freelist_count");
    if (unused <= kSparePages) return;
    if (number("PRAGMA auto_vacuum") != 0) {
      run(fmt::format("PRAGMA incremental_vacuum({})", std::min(unused - kSparePages, bytes / kPageBytes + 1))
              .c_str());
    } else if (number("PRAGMA page_count") - unused <= kMostPagesToRewrite) {
      run("VACUUM");
    } else {
      return;
    }
    run("PRAGMA wal_checkpoint");
  }

 private:
  friend class ViewWithoutIndex;

  std::uint64_t number(const char* sql) { return std::stoull(*run(sql).at(0)); }

  /// SQLite neither reads nor makes a write-ahead log for an immutable file.
  [[nodiscard]] std::string uri() const {
    std::string uri = "file:";
    for (const unsigned char each : file_.native()) uri += fmt::format("%{:02x}", each);
    return peeks_ && !std::filesystem::exists(file_.string() + "-wal") ? uri + "?mode=ro&immutable=1" : uri;
  }

  void open() {
    database_.reset();
    sqlite3* database = nullptr;
    const int opened = sqlite3_open_v2(uri().c_str(), &database,
                                       SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI, nullptr);
    database_.reset(database);
    check(opened);
    if (peeks_) {
      check(sqlite3_db_config(database, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr));
      run("PRAGMA locking_mode = EXCLUSIVE");
      must_open_ = false;
      return;
    }
    run(fmt::format("PRAGMA page_size = {}", kPageBytes).c_str());
    run("PRAGMA locking_mode = EXCLUSIVE");
    run("PRAGMA auto_vacuum = INCREMENTAL");
    run("PRAGMA temp_store = MEMORY");
    run(fmt::format("PRAGMA journal_size_limit = {}", kSparePages * kPageBytes).c_str());
    run("PRAGMA journal_mode = WAL");
    run("PRAGMA synchronous = FULL");
    run("PRAGMA wal_autocheckpoint = 128");  // Short bursts, since etcd's flushes may queue behind them.
    run("PRAGMA secure_delete = OFF");
    run("CREATE TABLE IF NOT EXISTS store (key BLOB PRIMARY KEY, value BLOB NOT NULL)");
    // SQLite recovers its log from the page cache, which may hold frames that were never flushed, or whose
    // flush failed. This writes them all again, to the database.
    check(sqlite3_wal_checkpoint_v2(database, nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr));
    // A commit flushes the emptied log, so that no part of the old one returns after a power loss. It fails
    // if SQLite has fallen back on opening a file read-only.
    run("PRAGMA user_version = 0");
    must_open_ = false;
  }

  void write(const protocol::StoreRequest& request) {
    run("BEGIN");
    try {
      for (const auto& [key, value] : request.puts) run("REPLACE INTO store VALUES (?, ?)", {key, *value});
      if (request.erase)
        run("DELETE FROM store WHERE key >= ? AND key < ?", {request.erase->begin, request.erase->end});
      run("COMMIT");
    } catch (const Error&) {
      if (sqlite3_get_autocommit(database_.get()) == 0) run("ROLLBACK");
      throw;
    }
  }

  std::string head() {
    const auto rows = run("SELECT value FROM store WHERE key = ?", {protocol::kHeadKey});
    if (!rows.empty() && !rows.front()->empty()) return *rows.front();
    // SQLite takes a damaged entry of its index for another key. Every write puts the head.
    if (!run("SELECT key FROM store NOT INDEXED LIMIT 1").empty())
      throw Malformed(file_.string() + ": it has data, but its head is missing");
    return {};
  }

  /// Returns the first column of each row.
  std::vector<protocol::Frame> run(const char* sql, std::initializer_list<std::string_view> arguments = {}) {
    sqlite3_stmt* statement = nullptr;
    // The statements are fixed, so only a damaged header or schema makes one invalid.
    const int prepared = sqlite3_prepare_v2(database_.get(), sql, -1, &statement, nullptr);
    check(prepared == SQLITE_ERROR ? SQLITE_CORRUPT : prepared);
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> owner(statement, sqlite3_finalize);
    int place = 0;
    for (const auto argument : arguments) {
      check(sqlite3_bind_blob64(statement, ++place, argument.data(), argument.size(), SQLITE_STATIC));
    }
    std::vector<protocol::Frame> rows;
    while (check(sqlite3_step(statement)) == SQLITE_ROW) {
      const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, 0));
      rows.push_back(std::make_shared<const std::string>(bytes, bytes + sqlite3_column_bytes(statement, 0)));
    }
    return rows;
  }

  /// Whether a system call has failed on the database or its log since they were opened.
  bool has_failed_call() {
    sqlite3_file* log = nullptr;
    int in_database = 0;
    int in_log = 0;
    sqlite3_file_control(database_.get(), nullptr, SQLITE_FCNTL_LAST_ERRNO, &in_database);
    sqlite3_file_control(database_.get(), nullptr, SQLITE_FCNTL_JOURNAL_POINTER, static_cast<void*>(&log));
    if (log != nullptr && log->pMethods != nullptr)
      log->pMethods->xFileControl(log, SQLITE_FCNTL_LAST_ERRNO, &in_log);
    return in_database != 0 || in_log != 0;
  }

  int check(int result) {
    if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return result;
    const auto problem = file_.string() + ": " + sqlite3_errmsg(database_.get());
    if (result != SQLITE_CORRUPT && result != SQLITE_NOTADB) throw Error(problem);
    // SQLite reports a read that fails with EIO as corruption too. Only a fresh connection can tell them
    // apart.
    if (!has_failed_call()) throw Malformed(problem);
    must_open_ = true;
    throw Error(file_.string() + ": disk I/O error");
  }

  std::filesystem::path file_;
  bool peeks_;
  std::mutex mutex_;
  bool must_open_ = true;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
};

class ViewWithoutIndex : public Store {
 public:
  explicit ViewWithoutIndex(LocalStore& store) : store_(store) {
    const auto keys = store_.run("SELECT key FROM store NOT INDEXED ORDER BY rowid");
    const auto rows = store_.run("SELECT rowid FROM store NOT INDEXED ORDER BY rowid");
    if (keys.size() != rows.size()) throw Malformed("its rows cannot be listed");
    // A write through a damaged index may have left a key's older row behind.
    for (std::size_t i = 0; i < keys.size(); ++i) rows_[*keys[i]] = *rows[i];
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    protocol::StoreReply reply;
    if (const auto head = rows_.find(protocol::kHeadKey); head != rows_.end())
      reply.head = *value(head->second);
    if (!request.read) return reply;
    for (auto each = rows_.lower_bound(request.read->begin);
         each != rows_.end() && each->first < request.read->end; ++each)
      reply.values.push_back(value(each->second));
    return reply;
  }

  [[nodiscard]] StoreHealth health() const override { return store_.health(); }

 private:
  protocol::Frame value(const std::string& row) {
    const auto values = store_.run("SELECT value FROM store WHERE rowid = CAST(? AS INTEGER)", {row});
    if (values.empty()) throw Malformed("a row is missing");
    return values.front();
  }

  LocalStore& store_;
  std::map<std::string, std::string, std::less<>> rows_;  // Each key's rowid, in decimal.
};

}  // namespace

std::unique_ptr<Store> view_without_index(Store& local) {
  return std::make_unique<ViewWithoutIndex>(dynamic_cast<LocalStore&>(local));
}

std::unique_ptr<Store> peek_at_local_store(const std::filesystem::path& file) {
  return std::make_unique<LocalStore>(file, true);
}

void shrink_local_store(Store& local, std::uint64_t bytes) { dynamic_cast<LocalStore&>(local).shrink(bytes); }

std::unique_ptr<Store> open_local_store(const std::filesystem::path& file) {
  return std::make_unique<LocalStore>(file);
}

}  // namespace gracetree::cluster
