#include "remote/loads.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/table/directory.hpp"
#include "host/os/clock.hpp"
#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;

using Clock = std::chrono::steady_clock;
using Switch = std::function<ChangeReceipt(const LoadOptions&)>;
// Gives a load's next piece, or false at the stream's end.
using ReadPiece = std::function<bool(v1::LoadPiece&)>;

// With a vector's spare room.
constexpr std::uint64_t kBytesOfLine = 2 * sizeof(RuleLine);

class Overtaken : public std::exception {};

class NoRoom : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// `piece` is the first. The text goes through a file in memory, so that it is read as any rule file is.
std::vector<RuleLine> receive_rules(std::uint64_t heap_bytes, Call& call, v1::LoadPiece piece,
                                    const ReadPiece& read) {
  const std::uint32_t step = std::max(piece.options().step(), 1U);
  const std::chrono::milliseconds timeout = timeout_of(piece.options().scope());
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(fdopen(memfd_create("rules", MFD_CLOEXEC), "w"),
                                                             std::fclose);
  std::uint64_t bytes = 0;
  for (;;) {
    const std::string& text = piece.text();
    bytes += text.size();
    if (bytes > memory_for_rules(heap_bytes)) {
      throw NoRoom(
          fmt::format("this server takes a rule file of up to {} MB; raise heap_bytes in the cluster file",
                      memory_for_rules(heap_bytes) / 1'000'000));
    }
    call.require_wanted();
    call.hold_memory(bytes, timeout);
    if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
        std::fflush(file.get()) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot keep the rule file");
    if (piece.last()) break;
    if (!call.await_client([&] { return read(piece); }))
      throw InputError("the stream ended before its last piece");
    if (piece.has_options()) throw InputError("only a load's first piece has options");
  }
  const std::string path = fmt::format("/proc/self/fd/{}", fileno(file.get()));
  try {
    return read_rule_file(path, step, [&](std::uint64_t rules) {
      if (rules * kMinRuleBytes > heap_bytes)
        throw NoRoom("the rules are larger than the host's heap; raise heap_bytes in the cluster file");
      call.require_wanted();
      call.hold_memory(bytes + rules * kBytesOfLine, timeout);  // The text's share stays, for the details.
    });
  } catch (const InputError& error) {
    const std::string why = error.what();
    throw InputError(why.starts_with(path) ? "rules" + why.substr(path.size()) : why);
  }
}

// Runs a load or a rollback for as long as the call is wanted.
ChangeReceipt while_wanted(Call& call, LoadOptions options, const Confirm& confirm,
                           const Switch& change) try {
  options.progress = [&](const cluster::LoadProgress&) {
    call.require_wanted();
    call.note_progress();
  };
  options.confirm = [&] {
    if (confirm) confirm();
    call.require_wanted();
  };
  call.begin_change();
  return change(options);
} catch (const Stranger& error) {
  return {.effect = Effect::kUnknown, .reason = error.what()};  // The switch may have been on its way.
}

ChangeReceipt overtaken(Effect effect) {
  return {
      .effect = effect,
      .reason =
          "another writer may have changed the table since this was sent, and this client cannot show that "
          "it still wants it; send it again under a new session, or upgrade the client"};
}

// A refusal, unless the session's caller has outlived every writer's change to the table.
ChangeReceipt check_outlived(ServedHost& host, service::HostService& service, std::uint64_t session) {
  ChangeReceipt latest = service.client().catch_up();
  if (!latest) latest.effect = Effect::kRefused;
  return latest && host.sessions().first_later_change(session, service) ? overtaken(Effect::kRefused)
                                                                        : latest;
}

// Until the host has applied each record that its agent knows of. This logs nothing, as writers may be held.
void await_replica(Call& call, cluster::Client& agent, std::chrono::milliseconds timeout) {
  const auto deadline = Clock::now() + timeout;
  const cluster::Progress first = agent.status().local.progress;
  for (auto applied = first.applied; applied < first.accepted;
       applied = agent.status().local.progress.applied) {
    call.require_wanted();
    if (Clock::now() > deadline) throw cluster::Error("the server's host does not catch up");
    gracetree::host::sleep_for(std::chrono::milliseconds(1));
  }
}

// As while_wanted(). For a caller that cannot confirm, the server does, while no other writer changes the
// table.
ChangeReceipt switch_for(ServedHost& host, Call& call, service::HostService& service, const v1::Scope& scope,
                         const LoadOptions& options, const Confirm& confirm, const Switch& change) {
  const std::uint64_t session = scope.session();
  const bool stands_in = !confirm && !options.if_revision && session != 0;
  if (stands_in) {
    if (ChangeReceipt checked = check_outlived(host, service, session); !checked) return checked;
  }
  bool has_confirmed = false;
  std::optional<ChangeKind> obstacle;
  const Confirm stand_in = [&] {
    await_replica(call, service.client().cluster(), timeout_of(scope));
    obstacle = host.sessions().first_later_change(session, service);
    if (obstacle) throw Overtaken();
    has_confirmed = true;
  };
  try {
    ChangeReceipt receipt = while_wanted(call, options, stands_in ? stand_in : confirm, change);
    host.sessions().note_answer(session, service);
    return receipt;
  } catch (const Overtaken&) {
    // The switch cannot follow an edit that was not confirmed. But it may be the obstacle itself.
    return overtaken(has_confirmed && obstacle != ChangeKind::kEdits ? Effect::kUnknown : Effect::kRefused);
  }
}

// Confirms until the answer is newer than the last change to the table of that name. Nothing holds the
// writers meanwhile, so this gives up on a table that is never still, and returns it.
std::optional<TableInfo> confirm_unless_busy(service::HostService& service, std::string_view name,
                                             const Confirm& confirm) {
  constexpr int kMostQuestions = 3;
  const auto latest = [&]() -> TableInfo {
    for (const TableInfo& table : service.tables()) {
      if (table.name == name && table.id != kMainTable) return table;
    }
    return {};
  };
  TableInfo before = latest();
  for (int questions = 1;; ++questions) {
    confirm();
    TableInfo after = latest();
    if (after.id == before.id && after.revision == before.revision) return std::nullopt;
    if (after.id == before.id && questions >= kMostQuestions) return after;
    before = std::move(after);
  }
}

v1::Receipt change_tables(ServedHost& host, Call& call, const v1::Scope& scope, const Confirm& confirm,
                          TableOperation operation) {
  const ServedHost::Service service = host.open_main(call, scope, Need::kAdminister);
  const auto busy = confirm ? confirm_unless_busy(*service, scope.table(), confirm) : std::nullopt;
  v1::Receipt out;
  fill(out, while_wanted(call, {}, confirm, [&](const LoadOptions& guarded) {
         if (operation == TableOperation::kCreate) return service->create_table(scope.table());
         return busy ? service->client().delete_table(*busy, guarded) : service->delete_table(scope.table());
       }));
  host.sessions().note_answer(scope.session(), *service);
  return out;
}

v1::Loaded load_pieces(ServedHost& host, Call& call, const v1::LoadPiece& first, const ReadPiece& read,
                       const Confirm& confirm) {
  const v1::LoadPiece::Options& asked = first.options();
  admit(call, asked.scope(), Need::kWrite);
  v1::Loaded out;
  std::vector<RuleLine> lines;
  try {
    lines = receive_rules(host.heap_bytes(), call, first, read);
  } catch (const NoRoom& error) {
    fill(*out.mutable_receipt(),
         {.effect = Effect::kRefused, .rejection = Rejection::kNoRoom, .reason = error.what()});
    return out;
  }
  const ServedHost::Service service = host.open(call, asked.scope(), Need::kWrite);
  const LoadOptions options{.if_revision = if_revision_of(asked),
                            .rule_bytes = asked.rule_bytes() != 0 ? asked.rule_bytes() : kMinRuleBytes,
                            .allow_empty = asked.allow_empty()};
  if (!asked.dry_run()) {
    fill(*out.mutable_receipt(),
         switch_for(host, call, *service, asked.scope(), options, confirm,
                    [&](const LoadOptions& guarded) { return service->load(lines, guarded, nullptr); }));
    return out;
  }
  call.hold_memory(call.memory() + memory_of_listing(service->table()), timeout_of(asked.scope()));
  LoadPreview preview;
  ChangeReceipt receipt = service->load(lines, options, &preview);
  if (receipt) receipt.revision = preview.revision;
  fill(*out.mutable_receipt(), receipt);
  out.set_inserted(preview.inserted);
  out.set_deleted(preview.deleted);
  out.set_changed(preview.changed);
  out.set_renumbered(preview.renumbered);
  out.set_amended(preview.amended);
  return out;
}

}  // namespace

v1::Loaded load(ServedHost& host, Call& call, grpc::ServerReader<v1::LoadPiece>& reader) {
  const auto read = [&](v1::LoadPiece& piece) {
    if (!reader.Read(&piece)) return false;
    if (v1::LoadPiece more; piece.last() && reader.Read(&more)) throw InputError("a piece follows the last");
    return true;
  };
  v1::LoadPiece first;
  read(first);
  return load_pieces(host, call, first, read, {});
}

v1::Receipt roll_back(ServedHost& host, Call& call, const v1::RollBackRequest& request,
                      const Confirm& confirm) {
  const ServedHost::Service service = host.open(call, request.scope(), Need::kWrite);
  v1::Receipt out;
  const LoadOptions options{.if_revision = if_revision_of(request), .allow_empty = request.allow_empty()};
  fill(out, switch_for(host, call, *service, request.scope(), options, confirm,
                       [&](const LoadOptions& guarded) { return service->roll_back(guarded); }));
  return out;
}

v1::Receipt create_table(ServedHost& host, Call& call, const v1::Scope& scope, const Confirm& confirm) {
  return change_tables(host, call, scope, confirm, TableOperation::kCreate);
}

v1::Receipt delete_table(ServedHost& host, Call& call, const v1::Scope& scope, const Confirm& confirm) {
  ChangeReceipt outlived{.effect = Effect::kApplied};
  if (!confirm && scope.session() != 0 && scope.table() != kMainTableName &&
      TableName::is_valid(scope.table())) {
    try {
      outlived = check_outlived(host, *host.open(call, scope, Need::kAdminister), scope.session());
    } catch (const NoTable& error) {
      outlived = {.effect = Effect::kRefused, .rejection = Rejection::kNoTable, .reason = error.what()};
    }
  }
  if (outlived) return change_tables(host, call, scope, confirm, TableOperation::kDelete);
  v1::Receipt out;
  fill(out, outlived);
  return out;
}

void switch_table(ServedHost& host, Call& call,
                  grpc::ServerReaderWriter<v1::SwitchReply, v1::SwitchRequest>& stream) {
  v1::SwitchReply reply;
  const auto read = [&](v1::LoadPiece& piece) {
    v1::SwitchRequest next;
    if (!stream.Read(&next) || !next.has_piece()) return false;
    piece.Swap(next.mutable_piece());
    return true;
  };
  const auto confirm = [&] {
    reply.set_question(reply.question() + 1);
    v1::SwitchRequest next;
    if (!stream.Write(reply) || !stream.Read(&next)) call.lose_client();
    if (next.answer() != reply.question())
      throw Failure(grpc::StatusCode::ABORTED, "that is not the answer to the last question");
  };
  v1::SwitchRequest first;
  stream.Read(&first);
  v1::Loaded loaded;
  if (first.has_piece()) {
    loaded = load_pieces(host, call, first.piece(), read, confirm);
  } else if (first.has_roll_back()) {
    *loaded.mutable_receipt() = roll_back(host, call, first.roll_back(), confirm);
  } else if (first.has_create_table()) {
    *loaded.mutable_receipt() = create_table(host, call, first.create_table(), confirm);
  } else if (first.has_delete_table()) {
    *loaded.mutable_receipt() = delete_table(host, call, first.delete_table(), confirm);
  } else {
    throw InputError("the stream must begin with a piece, a rollback or a table");
  }
  *reply.mutable_loaded() = std::move(loaded);
  stream.Write(reply);
}

}  // namespace gracetree::remote
