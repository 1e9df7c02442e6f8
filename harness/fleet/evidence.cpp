#include "harness/fleet/evidence.hpp"

#include <nlohmann/json.hpp>

#include "cluster/io/bytes.hpp"

namespace gracetree::fleet {

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WriterTick, writer, at_s, accepted, refused, revisions, freed,
                                   retired_bytes, waiting, slowest_s, done)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Usage, at_s, seconds, cpu_s, etcd_cpu_s, messages, bytes, batches,
                                   private_bytes, etcd_resident_bytes, store_bytes, disk_bytes, stages_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lag, position, time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sightings, begun, freed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdicts, accept_times, refusal_times, in_force_times, healthy_times,
                                   unknown, late)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Joined, took_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Announced, kind, name, at_s, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Struck, fault, at_s, until_s, victims)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Settled, table_digest, history, records, loaded_at, serials, leaked_blocks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finished, failed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Heartbeat, member, fingerprint, life, ready, root, freed_through,
                                   last_update, first_evidence, evidence)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Bulletin, run_id, stage, now, start, roots, freed_through, settle_through,
                                   evidence_heard, ok)

void to_json(json& out, const Measured& measured) {
  out = {{"result", measured.result.serialize()}, {"verdicts", measured.verdicts}};
}

void from_json(const json& in, Measured& measured) {
  measured.result = workload::HostResult::deserialize(in.at("result").get<std::string>());
  in.at("verdicts").get_to(measured.verdicts);
}

namespace {

std::string pack(const json& value) {
  std::string bytes;
  json::to_msgpack(value, bytes);
  return bytes;
}

template <typename Convert>
auto unpack(std::string_view bytes, Convert convert) {
  try {
    return convert(json::from_msgpack(bytes));
  } catch (const std::exception& error) {
    throw cluster::Malformed(error.what());
  }
}

template <std::size_t kIndex = 0>
Evidence alternative(std::size_t index, const json& value) {
  if constexpr (kIndex == std::variant_size_v<Evidence>) {
    throw std::out_of_range("an unknown kind of evidence");
  } else {
    if (index == kIndex) return value.get<std::variant_alternative_t<kIndex, Evidence>>();
    return alternative<kIndex + 1>(index, value);
  }
}

}  // namespace

std::string encode(const Evidence& evidence) {
  return pack(
      json::array({evidence.index(), std::visit([](const auto& item) { return json(item); }, evidence)}));
}

std::string encode(const Heartbeat& heartbeat) { return pack(heartbeat); }
std::string encode(const Bulletin& bulletin) { return pack(bulletin); }

Evidence decode_evidence(std::string_view bytes) {
  return unpack(bytes, [](const json& pair) { return alternative(pair.at(0), pair.at(1)); });
}

Heartbeat decode_heartbeat(std::string_view bytes) {
  return unpack(bytes, [](const json& value) { return value.get<Heartbeat>(); });
}

Bulletin decode_bulletin(std::string_view bytes) {
  return unpack(bytes, [](const json& value) { return value.get<Bulletin>(); });
}

workload::Duration quiet_period(const workload::Machine& machine) {
  return std::max<workload::Duration>(kTickPeriod, machine.hosts * std::chrono::milliseconds(10));
}

}  // namespace gracetree::fleet
