// The tagged encoding: protocol buffers, driven by each struct's `fields`. codec.hpp has the rules for
// changes.
//
// - A field's tag is its place in `fields`, from 1. Fields come in the order of their tags.
// - A field that is zero or empty is left out. An optional with a value, and each element, is always written.
// - A variant is a message with one field, whose tag is the alternative's place. A map is repeated pairs.
// - A type whose `fields` takes only the packed Encoder and Decoder is a string of packed bytes.
#pragma once

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "cluster/protocol/wire/packed.hpp"

namespace gracetree::protocol {

using Tag = protozero::pbf_tag_type;

/// An unknown field is skipped if its tag is below this, and refused otherwise.
inline constexpr Tag kFirstVitalTag = 1024;

template <class T, template <class...> class Template>
inline constexpr bool kIsA = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsA<Template<Arguments...>, Template> = true;

template <class T>
concept Scalar = std::is_unsigned_v<T> || std::is_enum_v<T>;
template <class T>
concept ByteArray = std::is_same_v<T, std::array<std::uint8_t, sizeof(T)>>;
/// A type that takes any number of fields with one tag.
template <class T>
concept Repeated = Sequential<T> || kIsA<T, std::map> || kIsA<T, std::optional>;

class TaggedEncoder {
 public:
  explicit TaggedEncoder(protozero::pbf_writer& out) : out_(out) {}

  template <class... T>
  void operator()(const T&... values) {
    (put_field(++tag_, values), ...);
  }
  void skip_to_vital() { tag_ = kFirstVitalTag - 1; }
  [[nodiscard]] static constexpr std::uint8_t version() { return kFormatVersion; }

  /// Writes a message of exactly one field: a variant's alternative, or else the value.
  template <class T>
  void put_sole(const T& value) {
    if constexpr (kIsA<T, std::variant>) {
      std::visit([&](const auto& each) { this->put_always(static_cast<Tag>(value.index() + 1), each); },
                 value);
    } else {
      put_always(1, value);
    }
  }

 private:
  template <class T>
  void put_field(Tag tag, const T& value) {
    if constexpr (kIsA<T, std::optional>) {
      if (value) put_always(tag, *value);
    } else if constexpr (Repeated<T>) {
      for (const auto& element : value) put_always(tag, element);
    } else {
      written_ |= put_unless_empty(tag, value);
    }
  }

  template <class T>
  void put_always(Tag tag, const T& value) {
    written_ = true;
    if (put_unless_empty(tag, value)) return;
    if constexpr (Scalar<T> || kIsA<T, Number>) {
      out_.add_uint64(tag, 0);
    } else {
      out_.add_bytes(tag, "", 0);
    }
  }

  /// Returns whether it wrote anything, as do the next two.
  template <class T>
  bool put_unless_empty(Tag tag, const T& value) {
    if constexpr (Scalar<T>) {
      if (value != T{}) out_.add_uint64(tag, static_cast<std::uint64_t>(value));
      return value != T{};
    } else if constexpr (kIsA<T, Number>) {
      return put_unless_empty(tag, value.value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      return put_bytes(tag, value);
    } else if constexpr (std::is_same_v<T, Blob>) {
      return put_bytes(tag, value.bytes);
    } else if constexpr (std::is_same_v<T, SharedBlob>) {
      return put_bytes(tag, value.view());
    } else if constexpr (ByteArray<T>) {
      return put_bytes(tag, {reinterpret_cast<const char*>(value.data()), value.size()});
    } else if constexpr (kIsA<T, std::variant>) {
      return put_message(tag, [&](TaggedEncoder& inner) { inner.put_sole(value); });
    } else if constexpr (kIsA<T, std::pair>) {
      return put_message(tag, [&](TaggedEncoder& inner) { inner(value.first, value.second); });
    } else if constexpr (Repeated<T>) {
      return put_message(tag, [&](TaggedEncoder& inner) { inner(value); });
    } else if constexpr (requires { T::fields(value, *this); }) {
      return put_message(tag, [&](TaggedEncoder& inner) { T::fields(value, inner); });
    } else {
      std::string bytes;
      Encoder packed(bytes);
      packed(value);
      return put_bytes(tag, bytes);
    }
  }

  bool put_bytes(Tag tag, std::string_view bytes) {
    if (!bytes.empty()) out_.add_bytes(tag, bytes.data(), bytes.size());
    return !bytes.empty();
  }

  bool put_message(Tag tag, auto fill) {
    protozero::pbf_writer message(out_, tag);  // Takes its tag back if it stays empty.
    TaggedEncoder inner(message);
    fill(inner);
    return inner.written_;
  }

  protozero::pbf_writer& out_;
  Tag tag_ = 0;
  bool written_ = false;
};

/// Throws Malformed or protozero::exception. It allocates only as it consumes input.
class TaggedDecoder {
 public:
  /// If `message` lies in a `frame`, each SharedBlob shares that.
  explicit TaggedDecoder(std::string_view message, const Frame* frame = nullptr)
      : in_(message.data(), message.size()), frame_(frame) {
    advance();
  }

  template <class... T>
  void operator()(T&... values) {
    (get_field(++tag_, values), ...);
  }
  void skip_to_vital() {
    for (; next_ != kEnd && next_ < kFirstVitalTag; advance()) {
      require(next_ > tag_, "a field is repeated or out of order");
      in_.skip();
    }
    tag_ = kFirstVitalTag - 1;
  }
  [[nodiscard]] static constexpr std::uint8_t version() { return kFormatVersion; }

  /// Reads what TaggedEncoder::put_sole wrote.
  template <class T>
  void get_sole(T& value) {
    require(next_ != kEnd, "it is cut short");
    if constexpr (kIsA<T, std::variant>) {
      get_alternative(value);
    } else {
      require(next_ == 1, "it is of another kind");
      get(value);
    }
    require(next_ == kEnd, "it has trailing bytes");
  }

 private:
  static constexpr Tag kEnd = 0;

  void advance() { next_ = in_.next() ? in_.tag() : kEnd; }

  std::uint64_t take_number() {
    require(in_.wire_type() == protozero::pbf_wire_type::varint, "a field is not a number");
    const std::uint64_t number = in_.get_uint64();
    advance();
    return number;
  }

  std::string_view take_bytes() {
    require(in_.wire_type() == protozero::pbf_wire_type::length_delimited, "a field has no length");
    const protozero::data_view bytes = in_.get_view();
    advance();
    return {bytes.data(), bytes.size()};
  }

  void skip_unknown_fields() {
    for (; next_ != kEnd; advance()) {
      require(next_ > tag_, "a field is repeated or out of order");
      if (next_ >= kFirstVitalTag) throw Unsupported("a field");
      in_.skip();
    }
  }

  template <class T>
  void get_field(Tag tag, T& value) {
    if constexpr (kIsA<T, std::optional>) {
      if (next_ == tag) get(value.emplace());
    } else if constexpr (Repeated<T>) {
      while (next_ == tag) get_element(value);
    } else if (next_ == tag) {
      get(value);
    } else if constexpr (Scalar<T> || kIsA<T, Number>) {
      value = {};
    } else {
      parse({}, value);
    }
  }

  template <class T>
  void get_element(T& container) {
    require(container.size() < kMaxElements, "a list is too long");
    if constexpr (Sequential<T>) {
      get(container.emplace_back());
    } else {
      std::pair<typename T::key_type, typename T::mapped_type> entry;
      get(entry);
      require(container.empty() || container.rbegin()->first < entry.first, "keys are out of order");
      container.insert(container.end(), std::move(entry));
    }
  }

  template <class... T>
  void get_alternative(std::variant<T...>& value) {
    const Tag wanted = next_;
    if (wanted > sizeof...(T)) throw Unsupported("an entry");
    Tag tag = 0;
    ((++tag == wanted ? get(value.template emplace<T>()) : void()), ...);
  }

  template <class T>
  void get(T& value) {
    if constexpr (std::is_enum_v<T>) {
      const std::uint64_t number = take_number();
      if (number > static_cast<std::uint64_t>(T::kLast)) throw Unsupported("a value");
      value = static_cast<T>(number);
    } else if constexpr (Scalar<T>) {
      const std::uint64_t number = take_number();
      require(number <= std::numeric_limits<T>::max(), "a number is over its limit");
      value = static_cast<T>(number);
    } else if constexpr (kIsA<T, Number>) {
      get(value.value);
    } else {
      parse(take_bytes(), value);
    }
  }

  template <class T>
  void parse(std::string_view bytes, T& value) {
    if constexpr (std::is_same_v<T, std::string>) {
      require(bytes.size() <= kMaxTextBytes, "a text is over its limit");
      value = bytes;
    } else if constexpr (std::is_same_v<T, Blob>) {
      value.bytes = bytes;
    } else if constexpr (std::is_same_v<T, SharedBlob>) {
      value = frame_ != nullptr ? SharedBlob(*frame_, bytes) : SharedBlob(bytes);
    } else if constexpr (kIsA<T, std::variant>) {
      TaggedDecoder(bytes, frame_).get_sole(value);
    } else if constexpr (kIsA<T, std::pair>) {
      parse_message(bytes, [&](TaggedDecoder& inner) { inner(value.first, value.second); });
    } else if constexpr (Repeated<T>) {
      parse_message(bytes, [&](TaggedDecoder& inner) { inner(value); });
    } else if constexpr (requires(TaggedDecoder & inner) { T::fields(value, inner); }) {
      parse_message(bytes, [&](TaggedDecoder& inner) { T::fields(value, inner); });
      if constexpr (requires { value.after_decode(); }) value.after_decode();
    } else if (!bytes.empty()) {
      Decoder packed(bytes);
      packed(value);
      require(packed.done(), "it has trailing bytes");
    }
  }

  void parse_message(std::string_view bytes, auto read) {
    TaggedDecoder inner(bytes, frame_);
    read(inner);
    inner.skip_unknown_fields();
  }

  protozero::pbf_reader in_;
  const Frame* frame_;
  Tag tag_ = 0;      ///< Of the last field that was asked for.
  Tag next_ = kEnd;  ///< Of the field that `in_` is at.
};

/// The last call in `fields`, for the fields that a release which lacks them must refuse, unless they are
/// zero. The packed formats have none.
void visit_vital(auto& visit, auto&... values) {
  if constexpr (requires { visit.skip_to_vital(); }) {
    visit.skip_to_vital();
    visit(values...);
  }
}

}  // namespace gracetree::protocol
