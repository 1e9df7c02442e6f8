#include "remote/loads.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;

// Gives a load's next piece, or false at the stream's end.
using ReadPiece = std::function<bool(v1::LoadPiece&)>;

// With a vector's spare room.
constexpr std::uint64_t kBytesOfLine = 2 * sizeof(RuleLine);

class NoRoom : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// `piece` is the first. The text goes through a file in memory, so that it is read as any rule file is.
std::vector<RuleLine> receive_rules(const cluster::Config& config, Call& call, v1::LoadPiece piece,
                                    const ReadPiece& read) {
  const std::uint32_t step = std::max(piece.options().step(), 1U);
  const std::chrono::milliseconds timeout = timeout_of(piece.options().scope());
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(fdopen(memfd_create("rules", MFD_CLOEXEC), "w"),
                                                             std::fclose);
  std::uint64_t bytes = 0;
  for (;;) {
    const std::string& text = piece.text();
    bytes += text.size();
    if (bytes > memory_for_rules(config)) {
      throw NoRoom(
          fmt::format("this server takes a rule file of up to {} MB; raise heap_bytes in the cluster file",
                      memory_for_rules(config) / 1'000'000));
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
      if (rules * kMinRuleBytes > config.heap_bytes)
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
                           const std::function<ChangeReceipt(const LoadOptions&)>& change) try {
  options.progress = [&](const cluster::LoadProgress&) {
    call.require_wanted();
    call.note_progress();
  };
  options.confirm = [&] {
    if (confirm) confirm();
    call.require_wanted();
  };
  call.note_change_begun();
  return change(options);
} catch (const Stranger& error) {
  return {.effect = Effect::kUnknown, .reason = error.what()};  // The switch may have been on its way.
}

v1::Loaded load_pieces(ServedHost& host, Call& call, const v1::LoadPiece& first, const ReadPiece& read,
                       const Confirm& confirm) {
  const v1::LoadPiece::Options& asked = first.options();
  admit(call, asked.scope(), Need::kWrite);
  v1::Loaded out;
  std::vector<RuleLine> lines;
  try {
    lines = receive_rules(host.config(), call, first, read);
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
  fill(out, while_wanted(call, {if_revision_of(request)}, confirm,
                         [&](const LoadOptions& guarded) { return service->roll_back(guarded); }));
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
  if (!stream.Read(&first) || !(first.has_piece() || first.has_roll_back()))
    throw InputError("the stream must begin with a piece or a rollback");
  v1::Loaded loaded;
  if (first.has_piece()) {
    loaded = load_pieces(host, call, first.piece(), read, confirm);
  } else {
    *loaded.mutable_receipt() = roll_back(host, call, first.roll_back(), confirm);
  }
  *reply.mutable_loaded() = std::move(loaded);
  stream.Write(reply);
}

}  // namespace gracetree::remote
