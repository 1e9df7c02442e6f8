// One process's view of a domain: the mapping, and the parts that work on it.
#pragma once

#include "host/heap/structures.hpp"
#include "host/pin/pins.hpp"
#include "host/read/cores.hpp"
#include "host/read/door.hpp"
#include "host/read/shelter.hpp"
#include "host/recovery/roster.hpp"
#include "host/segment/directory.hpp"
#include "host/tree/grace.hpp"
#include "host/write/queues.hpp"

namespace gracetree::host {

struct Tracker {
  Tracker(const std::filesystem::path& path, Options chosen, Purpose purpose = Purpose::ordinary)
      : options(std::move(chosen)), segment(path, options, purpose) {}

  const Options options;
  Segment segment;
  Header& header = *segment.header;
  Cores cores{segment};
  Shelter shelter{cores, segment.service_cores().list};
  Tree tree{segment};
  Door door{*segment.tracking.header, tree};
  Roster roster{segment};
  Heap heap{segment};
  Structures structures{segment, heap};
  Directory directory{segment, heap};
  Queues queues{segment};
  Pins pins{segment, roster};
  Grace grace{segment, tree, roster, options};
};

}  // namespace gracetree::host
