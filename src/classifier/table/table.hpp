// The public table, with the layout that tests and benchmarks look into.
#pragma once

#include "classifier/index/index.hpp"
#include "gracetree/classifier/table.hpp"
