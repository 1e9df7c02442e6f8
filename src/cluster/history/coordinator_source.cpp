#include "cluster/history/coordinator_source.hpp"

#include <fmt/format.h>

#include "cluster/history/recording.hpp"
#include "cluster/history/wire.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster::history {

using Clock = std::chrono::steady_clock;

/// One request and its answer.
class CoordinatorSource::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(const CoordinatorSource& source, FrameType type, std::string_view request)
      : name_(source.name_), patience_(source.patience_), should_cancel_(source.should_cancel_) {
    blaming([&] {
      try {
        stream_ = source.dial_(Clock::now() + patience_, should_cancel_);
      } catch (const std::system_error& error) {
        if (error.code() != asio::error::eof) throw;
        throw Error("it hung up at once, as a coordinator does that is stopping or still runs release 0.7.0");
      }
      stream_->send(static_cast<std::uint8_t>(type), request, {}, Clock::now() + patience_);
    });
  }

  /// Gives what `parse` makes of the next frame's body.
  template <typename Parse>
  std::invoke_result_t<Parse, std::string_view> receive(FrameType expected, Parse parse) {
    return blaming([&] {
      for (;;) {
        if (should_cancel_ && should_cancel_()) throw Error("it was given up");
        const Frame frame = stream_->receive([this](std::size_t) { return Clock::now() + patience_; });
        const auto type = static_cast<FrameType>(frame.type);
        if (type == expected) return parse(frame.body);
        if (type == FrameType::kNoHistory) throw NotKept(fmt::format("{}: {}", name_, frame.body));
        if (type != FrameType::kWaiting)
          throw Error(type == FrameType::kRefusal ? std::string(frame.body) : "it sent a frame out of turn");
      }
    });
  }

  FileReader receive_file(const FileId& file) {
    const auto manifest =
        std::make_shared<const Manifest>(receive(FrameType::kManifest, [&](std::string_view body) {
          auto decoded = Manifest::decode(body);
          return decoded.id() == file ? decoded : throw Error("it sent another file");
        }));
    return {*manifest, [self = shared_from_this(), manifest](std::size_t index) {
              return self->receive(FrameType::kChunk, [&](std::string_view body) {
                if (digest_of(body) != manifest->chunks().at(index).digest)
                  throw Error("it sent a damaged file");
                return std::string(body);
              });
            }};
  }

 private:
  template <typename Work>
  std::invoke_result_t<Work> blaming(Work work) const try {
    return work();
  } catch (const NotKept&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw Unavailable(fmt::format("{}: {}", name_, error.what()));
  }

  const std::string name_;
  const std::chrono::milliseconds patience_;
  const ShouldCancel should_cancel_;
  std::unique_ptr<Stream> stream_;
};

Member identified_member(const Config& config, MemberIndex member) {
  Member own = config.members.at(member);
  own.id = config.ids()[member];
  return own;
}

CoordinatorSource::CoordinatorSource(std::string name, Dial dial, std::chrono::milliseconds patience,
                                     ShouldCancel should_cancel)
    : name_(std::move(name)),
      dial_(std::move(dial)),
      patience_(patience),
      should_cancel_(std::move(should_cancel)) {}

// The credentials are read for each request, since they may be renewed.
CoordinatorSource::CoordinatorSource(const Config& config, MemberIndex self, const Member& coordinator,
                                     std::chrono::milliseconds patience, ShouldCancel should_cancel)
    : CoordinatorSource(
          coordinator.name,
          [cluster = config.id, from = identified_member(config, self), coordinator,
           credentials = config.credentials_of(self)](Deadline deadline, const ShouldCancel& cancels) {
            return open_stream(cluster, from, coordinator, StreamKind::kHistory, TlsContext(credentials),
                               deadline, cancels);
          },
          patience, std::move(should_cancel)) {}

std::pair<protocol::CheckpointFile, FileReader> CoordinatorSource::checkpoint(protocol::Position at_least) {
  const auto exchange = std::make_shared<Exchange>(*this, FrameType::kWantCheckpoint, pack(at_least.value));
  const auto checkpoint =
      exchange->receive(FrameType::kCheckpoint, protocol::decode<protocol::CheckpointFile>);
  return {checkpoint, exchange->receive_file(checkpoint.file)};
}

Index CoordinatorSource::index(protocol::Position at_least) {
  return Exchange(*this, FrameType::kWantIndex, pack(at_least.value))
      .receive(FrameType::kIndex, [](std::string_view body) {
        Index index = decode_index(body);
        if (index.spans.size() != 1) throw Error("its history is not one span");
        return index;
      });
}

FileReader CoordinatorSource::open(const FileId& file) {
  return std::make_shared<Exchange>(*this, FrameType::kWantFile, pack_id(file))->receive_file(file);
}

void CoordinatorSource::read_log(const LogPoint& after, const LogPoint& end, const Visit& visit) {
  if (after.batches >= end.batches) return;
  follow_log(after, [&](const protocol::Delivery& batch) {
    return visit(batch) && batch.point().batches < end.batches;
  });
}

void CoordinatorSource::follow_log(LogPoint after, const Visit& visit) {
  Exchange exchange(*this, FrameType::kWantLog, protocol::encode(after));
  const auto next = [&](std::string_view body) {
    auto batch = protocol::open_batch(protocol::share(std::string(body)));
    if (std::exchange(after, batch->point) != batch->previous) throw Error("it sent another log");
    return protocol::Delivery(std::move(batch));
  };
  while (visit(exchange.receive(FrameType::kBatch, next))) continue;
}

}  // namespace gracetree::cluster::history
