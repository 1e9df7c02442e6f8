#include "host/tree/tracking.hpp"

#include <algorithm>
#include <numeric>

#include "host/read/door.hpp"

namespace gracetree::host {

std::vector<std::uint32_t> tree_widths(const Shape& shape) {
  std::vector<std::uint32_t> widths{shape.cores * kSeatsPerCore + shape.processors};
  while (widths.back() > 1) widths.push_back((widths.back() + shape.fanout - 1) / shape.fanout);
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
  place(seats, widths[0]);
  place(nodes, std::accumulate(widths.begin() + 1, widths.end(), std::size_t{0}));
  place(places, actors);
  place(crashes, actors);
  place(miscounts, actors);
  header = reinterpret_cast<TrackingHeader*>(base);
  if (base != nullptr) bytes = {base, end};
  return end;
}

void Tracking::initialise(Ticket newest, Membership membership) const {
  std::ranges::fill(bytes, std::byte{0});
  header->membership = Door::encode(membership);
  header->started.store(newest);
  for (Seat& seat : seats) seat.passed.store(newest);
  for (Node& node : nodes) {
    node.started.store(newest);
    node.passed.store(newest);
  }
}

}  // namespace gracetree::host
