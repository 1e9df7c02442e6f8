// A batch that is too large for one write to a replicated store, as several values.
//
// The pieces' keys lie between their batch's key and the next, so a range of batches includes them. Only the
// write of the last piece moves the head's point, and a claim erases any that a deposed root has left.
#pragma once

#include <span>

#include "cluster/protocol/log/store.hpp"

namespace gracetree::protocol {

/// The key and value for up to `bytes` of batch `number`, from `offset` on.
std::pair<std::string, Frame> piece_of(std::uint64_t number, std::string_view batch, std::size_t offset,
                                       std::size_t bytes);
KeyRange pieces_of(std::uint64_t number);
/// Whether a stored value is a piece, and not the last of its batch.
bool is_continued(std::string_view value);
/// Turns stored values, in key order, into whole ones. An unfinished batch at the end is left out. One that
/// has lost a piece comes out damaged, which the log's hashes show.
std::vector<Frame> join_pieces(std::span<const std::string_view> values);

}  // namespace gracetree::protocol
