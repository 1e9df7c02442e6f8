#include "host/tree/tracking.hpp"

#include <algorithm>
#include <numeric>

#include "host/read/door.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint32_t kMostCopies = 16;

}  // namespace

std::vector<std::uint32_t> tree_widths(const Shape& shape) {
  const std::uint32_t fanout = tree_fanout(shape);
  std::vector<std::uint32_t> widths{(shape.processors + fanout - 1) / fanout};
  while (widths.back() > 1) widths.push_back((widths.back() + fanout - 1) / fanout);
  return widths;
}

std::size_t Tracking::lay_out(std::byte* base, const Shape& shape) {
  std::size_t end = sizeof(TrackingHeader);
  const auto place = [&]<class T>(std::span<T>& array, std::size_t count) {
    end = (end + 255) / 256 * 256;
    if (base != nullptr) array = {reinterpret_cast<T*>(base + end), count};
    end += count * sizeof(T);
  };
  const std::vector<std::uint32_t> widths = tree_widths(shape);
  const std::size_t actors = std::size_t{shape.processors} + kServiceActors;
  place(copies, std::min(kMostCopies, widths[0]));
  place(nodes, std::accumulate(widths.begin(), widths.end(), std::size_t{0}));
  place(places, actors);
  place(used_places, (actors + 63) / 64);
  place(crashes, actors);
  place(miscounts, actors);
  header = reinterpret_cast<TrackingHeader*>(base);
  if (base != nullptr) {
    bytes = {base, end};
    shape_ = shape;
  }
  return end;
}

void Tracking::initialise(Ticket newest, Membership membership) const {
  header->membership = Door::encode(membership);
  header->started.store(newest);
  header->completed.store(newest);
  header->asks_for_samples.store(newest);
  for (Copy& copy : copies) {
    copy.started.store(newest);
    copy.asks_for_samples.store(newest);
  }

  const std::vector<std::uint32_t> widths = tree_widths(shape_);
  const std::uint32_t fanout = tree_fanout(shape_);
  Node* level = nodes.data();
  for (std::size_t height = 0; height + 1 < widths.size(); level += widths[height++]) {
    for (std::uint32_t i = 0; i < widths[height]; ++i)
      level[i].set_above(level[widths[height] + i / fanout].children[i % fanout]);
  }
}

}  // namespace gracetree::host
