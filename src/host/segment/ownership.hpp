// The record of whose a domain is.
//
// Each version of the record is written once, in a place of its own, and one swap then names it. So a writer
// that is paused or killed leaves the earlier version in force.
#pragma once

#include <optional>

#include "host/segment/segment.hpp"

namespace gracetree::host {

std::optional<Owner> read_owner(const Segment& segment);
// False if the record is not `expected`.
bool change_owner(const Segment& segment, const std::optional<Owner>& expected, Owner desired);

}  // namespace gracetree::host
