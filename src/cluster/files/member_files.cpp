#include "cluster/files/member_files.hpp"

#include "cluster/files/set_aside_files.hpp"
#include "cluster/files/wire.hpp"

namespace gracetree::cluster {
namespace {

/// A child that is being sent the file pins it for longer.
constexpr std::chrono::seconds kRelayedFileKept{30};

FileStore::Warn warnings_of(Context& context) {
  return [&context](const std::string& text) { context.log.warn("{}", text); };
}

/// The store lists its folder as it is made.
fs::path ready_store_folder(const Context& context, const fs::path& folder) {
  if (context.is_coordinator()) take_back_files(folder);
  return folder / "files";
}

}  // namespace

std::string CheckpointerState::question(protocol::Position needed, std::span<const Part> parts) {
  std::string bytes = pack(FileQuestion::kCheckpointerState, needed.value);
  for (const Part part : parts) bytes += pack(part);
  return bytes;
}

std::optional<CheckpointerState> CheckpointerState::from(const Requests::Reply& reply) {
  try {
    if (reply) return protocol::decode<CheckpointerState>(*reply);
  } catch (const protocol::Malformed&) {
    // As good as no answer.
  }
  return std::nullopt;
}

MemberFiles::MemberFiles(Context& context, const fs::path& folder, std::string_view application)
    : store(ready_store_folder(context, folder), warnings_of(context)),
      fetcher(context, store),
      shelf(folder, store, {context.config.id, std::string(application)}, warnings_of(context),
            context.is_coordinator() ? 2 : 1),
      context_(context),
      server_(context, store, fetcher) {
  context.requests.serve(
      Service::kFiles, [this](std::string_view question, const Requests::Respond& respond) {
        context_.is_coordinator() ? respond(answer(question)) : relay_offer(question, respond);
      });
}

void MemberFiles::relay_offer(std::string_view question, const Requests::Respond& respond) {
  if (!question.starts_with(pack(FileQuestion::kCheckpointerState))) return respond(std::nullopt);
  const auto take_first = [this, respond, life = std::weak_ptr(relayed_),
                           answered = std::make_shared<bool>()](const Requests::Reply& reply) {
    const auto state = CheckpointerState::from(reply);
    if (life.expired() || *answered || !state || !state->offer || !state->news.follows) return;
    *answered = true;
    const FileId file = state->offer->checkpoint.file;
    *relayed_ = {store.pin(file), FileFetcher::Clock::now()};
    fetcher.fetch(file);
    respond(reply);
  };
  for (const auto coordinators = context_.coordinators(); const MemberId coordinator : coordinators.all())
    context_.requests.call(coordinator, Service::kFiles, question, kFileQuestionTimeout, take_first);
}

Requests::Reply MemberFiles::answer(std::string_view question) {
  switch (take<FileQuestion>(question)) {
    case FileQuestion::kSource:
      return server_.choose_source(question);
    case FileQuestion::kCheckpointerState: {
      const protocol::Position needed{take<std::uint64_t>(question)};
      std::vector<Part> parts;
      while (question.size() >= sizeof(Part) && parts.size() < kMaxParts)
        parts.push_back(take<Part>(question));
      return protocol::encode(checkpointer_state(needed, parts));
    }
    case FileQuestion::kWritten:
      on_written();
      break;
  }
  return std::nullopt;
}

void MemberFiles::collect(FileStore::Scope scope) {
  if (FileFetcher::Clock::now() - relayed_->asked_at > kRelayedFileKept) relayed_->checkpoint.reset();
  const std::uint64_t repairs = store.repairs();
  if (!store.has_garbage(scope) && repairs == repairs_seen_) return;
  const bool started = collector_.start("gt-collect", [this, scope, repaired = repairs != repairs_seen_] {
    try {
      if (context_.is_coordinator())
        keep_files_of_set_aside_logs(context_.config.directory_of(context_.self));
      store.collect(scope);
      if (repaired) shelf.link_again();
    } catch (const std::exception& error) {
      context_.log.warn("{}", error.what());
    }
  });
  if (started) repairs_seen_ = repairs;
}

}  // namespace gracetree::cluster
