#include "remote/served_host.hpp"

#include <fmt/format.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "cluster/agent/apply/resume_state.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using namespace std::chrono_literals;

constexpr std::size_t kMostUnused = 16;
// A host that starts anew has another domain, which only a new connection finds.
constexpr auto kReuseFor = 1s;
// A host is current while its data is this fresh or it applies records, and for as long again.
constexpr auto kFresh = 2s;

std::optional<TableId> id_in(const v1::Scope& scope) {
  return scope.has_table_id() ? std::optional(scope.table_id()) : std::nullopt;
}

}  // namespace

std::chrono::milliseconds timeout_of(const v1::Scope& scope) {
  return scope.timeout_ms() != 0 ? std::chrono::milliseconds(scope.timeout_ms()) : 10s;
}

std::uint64_t memory_of_listing(const Table& table) { return 2 * table.totals().bytes; }

RuleScope admit(const Call& call, const v1::Scope& scope, Need need) {
  const cluster::ClientRights& rights = call.rights();
  const std::string table = scope.table().empty() ? std::string(kMainTableName) : scope.table();
  if (need == Need::kRead) return {table};
  const auto require = [&](bool allowed, std::string_view otherwise) {
    if (!allowed && !rights.administers)
      throw Failure(grpc::StatusCode::PERMISSION_DENIED, fmt::format("client {} {}", rights.name, otherwise));
  };
  require(need != Need::kAdminister, "is not an administrator");
  require(need != Need::kWriteAny || !rights.tables.empty(),
          "is not an administrator, and may change no table");
  require(need != Need::kWrite || std::ranges::count(rights.tables, table) != 0,
          fmt::format("may not change the {} {:?}", table.starts_with('@') ? "set" : "table",
                      table.substr(0, kMaxTableNameBytes)));
  return {table, scope.author().empty() ? rights.name : rights.name + '/' + scope.author(), scope.session()};
}

class ServedHost::Lease {
 public:
  Lease(ServedHost& host, const Call& call, Connection given)
      : connection(std::move(given)),
        host_(host),
        on_stop_(std::in_place, call.stop_token(), [this] { connection.stop.request_stop(); }) {}
  ~Lease() {
    on_stop_.reset();
    if (!key || !connection.is_reusable()) return;
    const std::lock_guard lock(host_.mutex_);
    if (host_.unused_.size() < kMostUnused) host_.unused_.emplace(*std::move(key), std::move(connection));
  }
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;

  Connection connection;
  std::optional<Key> key;  // under which a later call may have the connection

 private:
  ServedHost& host_;
  std::optional<std::stop_callback<std::function<void()>>> on_stop_;
};

bool ServedHost::Connection::is_reusable() const {
  const Table& table = service->table();
  return !stop.stop_requested() && Clock::now() - made_at < kReuseFor && table.exists() &&
         table.domain().membership().admits_readers();
}

// Connections are closed outside the lock, here and in refresh(), since that joins their threads.
std::optional<ServedHost::Connection> ServedHost::take_unused(const Key& key) {
  std::unique_lock lock(mutex_);
  auto node = unused_.extract(key);
  lock.unlock();
  if (!node || !node.mapped().is_reusable()) return std::nullopt;
  return std::move(node.mapped());
}

// Connections are kept by their table's id. So only a new one, which catches up first, looks up a name.
ServedHost::Service ServedHost::connect(Call& call, const RuleScope& scope, std::optional<TableId> id,
                                        std::chrono::milliseconds timeout) {
  if (!id && scope.table == kMainTableName) id = kMainTable;
  const auto key_of = [&](TableId table) {
    return Key{table, scope.table, scope.author, scope.session, timeout};
  };
  std::optional<Connection> kept = id ? take_unused(key_of(*id)) : std::nullopt;
  const auto lease = std::make_shared<Lease>(*this, call, kept ? *std::move(kept) : Connection{});
  auto& [stop, service, made_at] = lease->connection;
  if (!service) {
    const std::optional<Membership::State> state = agent_.view().membership;
    if (state == Membership::State::left) throw cluster::Error(name_ + " has left the cluster");
    service = service::connect_to_host(config_, host_, timeout, scope, stop.get_token());
    callers_.refresh();  // The host may only now have come back.
    call.require_wanted();
  }
  // Each new table has a higher id than all before it.
  const TableId found = service->table().id();
  if (id && found > *id) {
    throw NoTable(
        fmt::format("the table {} of this client has been deleted, and another has its name", scope.table));
  }
  if (id && found < *id) throw cluster::Error(name_ + " lacks the table, and cannot catch up");
  if (service->client().has_latest_table() || id) lease->key = key_of(found);
  return {lease, service.get()};
}

ServedHost::Service ServedHost::open(Call& call, const v1::Scope& scope, Need need) {
  Service service = connect(call, admit(call, scope, need), id_in(scope), timeout_of(scope));
  if (scope.has_table_id() || service->client().has_latest_table()) return service;
  // A new connection gives up at once if it cannot catch up. This waits for the timeout.
  service->tables();
  if (!service->table().exists()) throw cluster::Error(name_ + " was behind; ask again");
  return service;
}

ServedHost::Service ServedHost::open_as_it_is(Call& call, const v1::Scope& scope) {
  if (scope.only_if_current()) require_current();
  Service service = connect(call, admit(call, scope, Need::kRead), id_in(scope), timeout_of(scope));
  if (scope.only_if_current() && !service->client().has_latest_table())
    throw cluster::Error(name_ + " cannot catch up");
  return service;
}

ServedHost::Service ServedHost::open_main(Call& call, const v1::Scope& scope, Need need) {
  RuleScope admitted = admit(call, scope, need);
  admitted.table = kMainTableName;
  return connect(call, admitted, kMainTable, timeout_of(scope));
}

cluster::Session ServedHost::open_agent(const Call& call, const v1::Scope& scope, Need need) const {
  admit(call, scope, need);
  const std::stop_token stop = call.stop_token();
  return {config_, host_, {.timeout = timeout_of(scope), .stop = &stop}};
}

Domain ServedHost::open_domain() const {
  return Domain::open(config_.members[host_].domain,
                      {.create = false, .housekeeping = false, .log_reports = false});
}

std::uint64_t ServedHost::heap_bytes() const try {
  const Domain domain = open_domain();
  const cluster::ResumeState* const agent = cluster::ResumeState::find(domain);
  return std::max<std::uint64_t>(config_.heap_bytes, agent != nullptr ? agent->heap_bytes.load() : 0);
} catch (const std::exception&) {
  return config_.heap_bytes;
}

bool ServedHost::is_fresh() const try {
  const cluster::Staleness staleness(open_domain());
  return staleness.get().value_or(kFresh) < kFresh;
} catch (const std::exception&) {
  return false;
}

void ServedHost::require_current() const {
  const std::optional<Membership::State> state = agent_.view().membership;
  const char* why = nullptr;
  if (!state) {
    why = "its agent does not run";
  } else if (state != Membership::State::joined) {
    why = "it is not a member of the cluster";
  } else if (Clock::now() - advanced_at_.load() > kFresh && !is_fresh()) {
    why = "it is stalled or cut off, or the cluster has no root";
  }
  if (why != nullptr) throw cluster::Error(fmt::format("{} gets no changes: {}", name_, why));
}

void ServedHost::refresh() {
  const cluster::Position before = std::exchange(applied_, agent_.view().progress.applied);
  if (applied_ != before || is_fresh()) advanced_at_ = Clock::now();
  std::vector<decltype(unused_)::node_type> closing;
  const std::lock_guard lock(mutex_);
  for (auto next = unused_.begin(); next != unused_.end();) {
    const auto each = next++;
    if (!each->second.is_reusable()) closing.push_back(unused_.extract(each));
  }
}

}  // namespace gracetree::remote
