// The machine's boot and its cores.
#pragma once

#include <array>
#include <span>
#include <vector>

namespace gracetree::host {

using BootId = std::array<char, 40>;
// Throws Error if it cannot be read.
BootId boot_id();

// The calling thread's.
std::vector<unsigned> allowed_cores();
// The system's cores, with those that share a cache or a memory node next to each other.
const std::vector<unsigned>& cores_in_topology_order();
// The same on a large machine. A small one's are in the order of their numbers, which spares reading a
// thousand files.
std::vector<unsigned> cores_in_cheap_order();

// The memory node of each core, in topology order. Empty if they all have the same.
std::span<const unsigned> memory_nodes_of_cores();
// These are for a machine that has several. The policies are advice, and a failure to set one is ignored.
bool has_own_memory_policy() noexcept;
void interleave_over_memory_nodes(std::span<std::byte> pages) noexcept;
void prefer_memory_node(std::span<std::byte> pages, unsigned node) noexcept;
// Runs at load time. A fork handler that needs the topology in the child must be registered after a call of
// it.
void guard_topology_against_fork() noexcept;

}  // namespace gracetree::host
