// The host library: one tracker and one heap, shared by the threads and processes of a machine.
//
// domain.hpp and processor.hpp each begin with an example, limits and costs.
#pragma once

#include "gracetree/domain.hpp"
#include "gracetree/identity.hpp"
#include "gracetree/pin.hpp"
#include "gracetree/processor.hpp"
#include "gracetree/report.hpp"
#include "gracetree/snapshot.hpp"
#include "gracetree/structure.hpp"
#include "gracetree/types.hpp"
