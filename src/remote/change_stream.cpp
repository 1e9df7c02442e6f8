#include "remote/change_stream.hpp"

#include "remote/convert.hpp"

namespace gracetree::remote {

using namespace classifier;

void ChangeStream::submit(std::span<const RuleEdit> edits, Done done, const ChangeOptions& options) {
  v1::Change change;
  for (const RuleEdit& edit : edits) change.add_edits(format_edit(edit));
  if (options.if_revision) change.set_if_revision(*options.if_revision);
  change.set_emergency(options.emergency);
  const std::size_t bytes = change.ByteSizeLong();
  if (bytes > kMaxMessageBytes - 2 * kPieceBytes)
    return done(RuleClient::interpret({cluster::Outcome::kTooLarge}));
  const std::lock_guard lock(mutex_);
  if (unsent_.empty()) changed_.notify_one();
  Batch& batch =
      unsent_.empty() || unsent_.back().bytes >= kPieceBytes / 16 ? unsent_.emplace_back() : unsent_.back();
  *batch.message.add_changes() = std::move(change);
  batch.dones.push_back(std::move(done));
  batch.bytes += bytes;
}

void ChangeStream::run(const std::stop_token& stop) {
  const auto await_work = [&] {
    std::unique_lock lock(mutex_);
    return changed_.wait(lock, stop, [this] { return !unsent_.empty(); });
  };
  while (await_work()) {
    try {
      send_on(link_.route(), stop);
    } catch (const std::exception&) {
      refuse_unsent(refusal_for_no_route());
    }
  }
}

void ChangeStream::refuse_unsent(const ChangeReceipt& refusal) {
  std::unique_lock lock(mutex_);
  const std::deque<Batch> batches = std::exchange(unsent_, {});
  lock.unlock();
  for (const Batch& batch : batches) {
    for (const Done& done : batch.dones) done(refusal);
  }
}

void ChangeStream::send_on(const Link::Route& route, const std::stop_token& stop) {
  grpc::ClientContext context;
  const std::unique_ptr<Stream> stream = route.connection->stub().Apply(&context);
  std::unique_lock lock(mutex_);
  stream_is_over_ = false;
  std::jthread receiver([&] { receive_from(*stream); });
  const auto has_news = [this] { return stream_is_over_ || !unsent_.empty(); };
  std::size_t bytes = 0;
  for (bool first = true, written = true; written && changed_.wait(lock, stop, has_news); first = false) {
    // The first batch goes even on a stream that the server has refused, and so gets that refusal.
    if (!first && (stream_is_over_ || link_.is_outdated(route))) break;
    Batch batch = std::move(unsent_.front());
    unsent_.pop_front();
    if (first) *batch.message.mutable_scope() = route.scope;
    const auto message = std::make_shared<const v1::Changes>(std::move(batch.message));
    for (int index = 0; Done & done : batch.dones) unanswered_.push_back({std::move(done), message, index++});
    lock.unlock();
    bytes += batch.bytes;
    if (bytes > Connection::kShortUploadBytes && bytes - batch.bytes <= Connection::kShortUploadBytes)
      route.connection->follow_heartbeat();
    written = stream->Write(*message);
    lock.lock();
  }
  lock.unlock();
  stream->WritesDone();
  receiver.join();
  const grpc::Status status = stream->Finish();
  if (status.ok() && unanswered_.empty()) return send_again();
  const ChangeReceipt lost = link_.lose(status, context);
  if (link_.may_do_better(lost)) {
    for (Sent& sent : std::exchange(unanswered_, {})) misdirected_.emplace_back(std::move(sent), lost);
    return send_again();
  }
  refuse_misdirected();
  for (const Sent& sent : std::exchange(unanswered_, {})) sent.done(lost);
}

// A new session begins only on a host that holds the table, so this does not go on for ever.
void ChangeStream::send_again() {
  std::vector<Batch> batches;
  for (const v1::Changes* last = nullptr; auto& [sent, receipt] : misdirected_) {
    if (std::exchange(last, sent.batch.get()) != sent.batch.get()) batches.emplace_back();
    batches.back().bytes +=
        (*batches.back().message.add_changes() = sent.batch->changes(sent.index)).ByteSizeLong();
    batches.back().dones.push_back(std::move(sent.done));
  }
  misdirected_.clear();
  const std::lock_guard lock(mutex_);
  unsent_.insert(unsent_.begin(), std::make_move_iterator(batches.begin()),
                 std::make_move_iterator(batches.end()));
}

void ChangeStream::refuse_misdirected() {
  for (const auto& [sent, receipt] : std::exchange(misdirected_, {})) sent.done(receipt);
}

void ChangeStream::receive_from(Stream& stream) {
  const auto end_stream = [this] {
    const std::lock_guard lock(mutex_);
    stream_is_over_ = true;
    changed_.notify_one();
  };
  std::vector<Sent> dones;
  for (v1::Receipts in; stream.Read(&in); dones.clear()) {
    {
      const std::lock_guard lock(mutex_);
      for (; std::ssize(dones) < in.receipts_size() && !unanswered_.empty(); unanswered_.pop_front())
        dones.push_back(std::move(unanswered_.front()));
    }
    for (int i = 0; i < std::ssize(dones); ++i) {
      const ChangeReceipt receipt = link_.receive(in.receipts(i));
      if (link_.wants_to_move()) end_stream();
      if (link_.may_do_better(receipt)) {
        misdirected_.emplace_back(std::move(dones[i]), receipt);
        continue;
      }
      refuse_misdirected();
      dones[i].done(receipt);
    }
  }
  end_stream();
}

}  // namespace gracetree::remote
