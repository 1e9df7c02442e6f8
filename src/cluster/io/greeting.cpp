#include "cluster/io/greeting.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::uint32_t kMagic = 0x4c544721;

std::string pack_text(const std::string& text) { return pack(static_cast<std::uint8_t>(text.size())) + text; }

std::string take_text(std::string_view& in) { return std::string(take_bytes(in, take<std::uint8_t>(in))); }

}  // namespace

std::string Greeting::encode() const {
  return pack(kMagic, kWireVersion, cluster, from.id, to, from.port) + pack_text(from.name) +
         pack_text(from.address) + pack(growth);
}

Greeting Greeting::decode(std::string_view bytes) {
  if (take<std::uint32_t>(bytes) != kMagic) throw Malformed("it is no gracetree member");
  if (take<std::uint32_t>(bytes) != kWireVersion)
    throw Malformed("it speaks another version of the protocol");
  Greeting greeting{.cluster = take<std::uint64_t>(bytes)};
  greeting.from.id = take<MemberId>(bytes);
  greeting.to = take<MemberId>(bytes);
  greeting.from.port = take<std::uint16_t>(bytes);
  greeting.from.name = take_text(bytes);
  greeting.from.address = take_text(bytes);
  if (!bytes.empty()) greeting.growth = take<Growth>(bytes);
  return greeting;
}

std::unique_ptr<Stream> open_stream(std::uint64_t cluster, const Member& self, const Member& to,
                                    StreamKind kind, const TlsContext& tls, Deadline deadline,
                                    ShouldCancel should_cancel, const TlsSource* trust) {
  auto stream = std::make_unique<Stream>(to, to.port, &tls, deadline, std::move(should_cancel));
  if (trust != nullptr) stream->keep_checking(*trust);
  stream->send(static_cast<std::uint8_t>(kind), Greeting{cluster, self, to.id}.encode(), {}, deadline);
  const auto answer = Greeting::decode(stream->receive(deadline).body);
  if (answer.cluster != cluster || answer.from.id != to.id || answer.to != self.id)
    throw Error(to.name + " has another cluster file than ours");
  return stream;
}

}  // namespace gracetree::cluster
