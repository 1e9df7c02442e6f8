// Protocol-buffer messages by field number, for the few of etcd's that are used here.
#pragma once

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace gracetree::cluster::etcd {

inline std::string field(std::uint32_t tag, std::uint64_t number) {
  std::string out;
  protozero::pbf_writer(out).add_uint64(tag, number);
  return out;
}

/// A message is its fields joined, and nests as bytes.
inline std::string field(std::uint32_t tag, std::string_view bytes) {
  std::string out;
  protozero::pbf_writer(out).add_bytes(tag, bytes.data(), bytes.size());
  return out;
}

// These throw protozero::exception on a malformed message. An absent field is zero or empty.

inline std::uint64_t number_at(std::string_view message, std::uint32_t tag) {
  protozero::pbf_reader reader(message.data(), message.size());
  return reader.next(tag, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
}

/// For a repeated field that is not packed.
inline bool has_number(std::string_view message, std::uint32_t tag, std::uint64_t number) {
  for (protozero::pbf_reader reader(message.data(), message.size());
       reader.next(tag, protozero::pbf_wire_type::varint);) {
    if (reader.get_uint64() == number) return true;
  }
  return false;
}

inline std::vector<std::string_view> each_at(std::string_view message, std::uint32_t tag) {
  std::vector<std::string_view> all;
  for (protozero::pbf_reader reader(message.data(), message.size());
       reader.next(tag, protozero::pbf_wire_type::length_delimited);) {
    const auto view = reader.get_view();
    all.emplace_back(view.data(), view.size());
  }
  return all;
}

inline std::string_view bytes_at(std::string_view message, std::uint32_t tag) {
  const auto all = each_at(message, tag);
  return all.empty() ? std::string_view() : all.front();
}

}  // namespace gracetree::cluster::etcd
