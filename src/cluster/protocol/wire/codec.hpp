// Messages and stored values as bytes: the format's number, and then one tagged field.
//
// A struct lists its members once, in `fields`, and may verify itself in `after_decode`. To change one:
// - Append to `fields`, a variant or an enum, and never remove or reorder. An absent field reads as zero.
// - In a struct that formats 1 to 3 stored, visit a new field only `if (visit.version() >= 4)`.
// - An earlier release skips a new field, and drops it if it encodes the value again. Where that would be
//   wrong, add an alternative or an enumerator, or a field in visit_vital(). It refuses each of those, so
//   write them only at a FeatureLevel that it lacks.
#pragma once

#include "cluster/protocol/long_bytes.hpp"
#include "cluster/protocol/wire/tagged.hpp"

namespace gracetree::protocol {

template <class T>
std::string encode(const T& value, std::size_t expected_bytes = 0) {
  std::string bytes(1, static_cast<char>(kFormatVersion));
  reserve_long(bytes, expected_bytes);
  protozero::pbf_writer out(bytes);
  TaggedEncoder(out).put_sole(value);
  return bytes;
}

/// Throws Malformed, as do the next three.
inline std::uint8_t format_of(std::string_view bytes) {
  require(bytes.size() <= kMaxFrameBytes, "it is too large");
  require(!bytes.empty(), "it is cut short");
  const auto version = static_cast<std::uint8_t>(bytes.front());
  require(version >= 1 && version <= kFormatVersion, "its format version is unknown to this release");
  return version;
}

/// `body` follows the format's number. `frame` is as for TaggedDecoder.
template <class T>
T decode_tagged(std::string_view body, const Frame* frame = nullptr) try {
  T value{};
  TaggedDecoder(body, frame).get_sole(value);
  return value;
} catch (const protozero::exception&) {
  throw Malformed("a field is cut short or misshapen");
}

template <class T>
T decode_packed(std::string_view body, std::uint8_t version) {
  Decoder decoder(body, version);
  T value{};
  decoder(value);
  require(decoder.done(), "it has trailing bytes");
  return value;
}

template <class T>
T decode(std::string_view bytes) {
  const std::uint8_t version = format_of(bytes);
  return version == kFormatVersion ? decode_tagged<T>(bytes.substr(1))
                                   : decode_packed<T>(bytes.substr(1), version);
}

inline Frame share(std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); }

}  // namespace gracetree::protocol
