#include "remote/loads.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/table/directory.hpp"
#include "remote/rollouts.hpp"
#include "remote/sets.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;

// With a vector's spare room.
constexpr std::uint64_t kBytesOfLine = 2 * sizeof(RuleLine);

class NoRoom : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// `piece` is the first. The text goes through a file in memory, so that it is read as any file is.
void receive_text(std::uint64_t heap_bytes, Call& call, v1::LoadPiece piece, const ReadPiece& read,
                  std::string_view name, const std::function<void(const std::string& path)>& take) {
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
    take(path);
  } catch (const InputError& error) {
    const std::string why = error.what();
    throw InputError(why.starts_with(path) ? std::string(name) + why.substr(path.size()) : why);
  }
}

std::vector<RuleLine> receive_rules(std::uint64_t heap_bytes, Call& call, const v1::LoadPiece& first,
                                    const ReadPiece& read) {
  const std::chrono::milliseconds timeout = timeout_of(first.options().scope());
  std::vector<RuleLine> lines;
  receive_text(heap_bytes, call, first, read, "rules", [&](const std::string& path) {
    const std::uint64_t bytes = std::filesystem::file_size(path);
    lines = read_rule_file(path, std::max(first.options().step(), 1U), [&](std::uint64_t rules) {
      if (rules * kMinRuleBytes > heap_bytes)
        throw NoRoom("the rules are larger than the host's heap; raise heap_bytes in the cluster file");
      call.require_wanted();
      call.hold_memory(bytes + rules * kBytesOfLine, timeout);  // The text's share stays, for the details.
    });
  });
  return lines;
}

// Confirms until the answer is newer than the last change to the table of that name. Nothing holds the
// writers meanwhile, so this gives up on a table that is never still, and returns it.
std::optional<TableInfo> confirm_unless_busy(service::HostService& service, std::string_view name,
                                             const Confirm& confirm) {
  constexpr int kMostQuestions = 3;
  const auto latest = [&] { return service.find_table(name).value_or(TableInfo{}); };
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
  const auto busy = confirm_unless_busy(*service, scope.table(), confirm);
  v1::Receipt out;
  fill(out, while_wanted(call, {}, confirm, [&](const LoadOptions& guarded) {
         if (operation == TableOperation::kCreate) return service->create_table(scope.table(), {});
         return busy ? service->client().delete_table(*busy, guarded) : service->delete_table(scope.table());
       }));
  return out;
}

// For a change that is one record.
v1::Receipt once_confirmed(Call& call, const Confirm& confirm, const std::function<ChangeReceipt()>& change) {
  confirm();
  v1::Receipt out;
  fill(out, while_wanted(call, {}, confirm, [&](const LoadOptions& /*guarded*/) { return change(); }));
  return out;
}

v1::Receipt step_rollout(ServedHost& host, Call& call, const v1::RolloutStep& asked, const Confirm& confirm) {
  const ServedHost::Service service = host.open(call, asked.scope(), Need::kWrite);
  return once_confirmed(call, confirm, [&, step = value_of(asked)] { return service->step_rollout(step); });
}

v1::Receipt label_host(ServedHost& host, Call& call, const v1::HostLabelling& asked, const Confirm& confirm) {
  const ServedHost::Service service = host.open_main(call, asked.scope(), Need::kAdminister);
  return once_confirmed(call, confirm, [&] {
    return service->label_host(asked.host(), {asked.changes().begin(), asked.changes().end()});
  });
}

v1::Receipt set_table(ServedHost& host, Call& call, const v1::TableSettings& asked, const Confirm& confirm) {
  const ServedHost::Service service = host.open_main(call, asked.scope(), Need::kAdminister);
  const std::string& name = asked.scope().table();
  TableSettings settings;
  if (asked.has_quota_bytes()) settings.quota_bytes = asked.quota_bytes();
  if (asked.has_placed_on()) settings.placed_on = asked.placed_on();
  return once_confirmed(call, confirm, [&] {
    return asked.create() ? service->create_table(name, settings) : service->set_table(name, settings);
  });
}

v1::Loaded load_pieces(ServedHost& host, Call& call, const v1::LoadPiece& first, const ReadPiece& read,
                       const Confirm& confirm, const std::optional<std::string>& stage) {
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
                            .allow_empty = asked.allow_empty(),
                            .stage = stage};
  if (!asked.dry_run()) {
    fill(*out.mutable_receipt(), while_wanted(call, options, confirm, [&](const LoadOptions& guarded) {
      return service->load(lines, guarded, nullptr);
    }));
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

v1::Receipt roll_back(ServedHost& host, Call& call, const v1::RollBackRequest& request,
                      const Confirm& confirm) {
  const ServedHost::Service service = host.open(call, request.scope(), Need::kWrite);
  v1::Receipt out;
  const LoadOptions options{.if_revision = if_revision_of(request), .allow_empty = request.allow_empty()};
  fill(out, while_wanted(call, options, confirm,
                         [&](const LoadOptions& guarded) { return service->roll_back(guarded); }));
  return out;
}

}  // namespace

ChangeReceipt while_wanted(Call& call, LoadOptions options, const Confirm& confirm,
                           const Switch& change) try {
  options.progress = [&](const cluster::LoadProgress&) {
    call.require_wanted();
    call.note_progress();
  };
  options.confirm = [&] {
    confirm();
    call.require_wanted();
  };
  call.begin_change();
  return change(options);
} catch (const Stranger& error) {
  return {.effect = Effect::kUnknown, .reason = error.what()};  // The switch may have been on its way.
}

void receive_file(ServedHost& host, Call& call, const v1::LoadPiece& first, const ReadPiece& read,
                  std::string_view name, const std::function<void(const std::string& path)>& take) try {
  receive_text(host.heap_bytes(), call, first, read, name, take);
} catch (const NoRoom& error) {
  throw InputError(error.what());
}

std::vector<RuleLine> receive_rules_to_compare(ServedHost& host, Call& call, const v1::LoadPiece& first,
                                               const ReadPiece& read) try {
  return receive_rules(host.heap_bytes(), call, first, read);
} catch (const NoRoom& error) {
  throw InputError(error.what());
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
    loaded = load_pieces(host, call, first.piece(), read, confirm, std::nullopt);
  } else if (first.has_stage()) {
    loaded = load_pieces(host, call, first.stage().piece(), read, confirm, first.stage().selector());
  } else if (first.has_step_rollout()) {
    *loaded.mutable_receipt() = step_rollout(host, call, first.step_rollout(), confirm);
  } else if (first.has_label_host()) {
    *loaded.mutable_receipt() = label_host(host, call, first.label_host(), confirm);
  } else if (first.has_roll_back()) {
    *loaded.mutable_receipt() = roll_back(host, call, first.roll_back(), confirm);
  } else if (first.has_create_table()) {
    *loaded.mutable_receipt() =
        change_tables(host, call, first.create_table(), confirm, TableOperation::kCreate);
  } else if (first.has_delete_table()) {
    *loaded.mutable_receipt() =
        change_tables(host, call, first.delete_table(), confirm, TableOperation::kDelete);
  } else if (first.has_change_set()) {
    loaded = change_set(host, call, first.change_set(), read, confirm);
  } else if (first.has_set_table()) {
    *loaded.mutable_receipt() = set_table(host, call, first.set_table(), confirm);
  } else {
    throw InputError("the stream must begin with a piece, a rollback or a table");
  }
  *reply.mutable_loaded() = std::move(loaded);
  stream.Write(reply);
}

}  // namespace gracetree::remote
