// The names that the manual's C++ takes for granted. A page's blocks lie in the namespace PAGE_page.
#pragma once

#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <gracetree/map.hpp>
#include <iostream>

// NOLINTBEGIN
using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

extern Domain domain;
extern Processor self, processor;
extern cluster::Config config;
extern std::string bytes;
extern std::vector<RuleEdit> edits;
void use(const auto&);
void withdraw_routes();

namespace api_page {
struct Route {};
struct Node {};
struct Index {
  Structure structure;
};
extern Slot slot, table[];
extern std::vector<std::size_t> keys;
extern std::vector<Route> routes;
const void* poll();
void link(Index&, Block, const Route&);
}  // namespace api_page

namespace classifier_page {
extern std::vector<Packet> packets;
extern std::vector<const Rule*> answers;
extern std::vector<Edit> edits;
extern std::vector<NewRule> rules;
bool receive(std::vector<Packet>&);
void transmit(const std::vector<Packet>&, const std::vector<const Rule*>&);
}  // namespace classifier_page

namespace library_page {
using namespace classifier_page;
}  // namespace library_page

namespace map_page {
struct FlowKey {
  std::uint64_t addresses, ports;
};
struct Flow {
  std::uint64_t packets, last_seen;
};
extern Map<FlowKey, Flow> flows;
extern FlowKey key;
extern std::array<FlowKey, 32> keys;
extern std::uint64_t now, cutoff;
extern std::size_t part;
}  // namespace map_page
// NOLINTEND
