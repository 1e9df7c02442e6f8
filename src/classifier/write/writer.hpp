// The public writer, with the layout that tests and benchmarks look into.
#pragma once

#include "classifier/table/table.hpp"
#include "gracetree/classifier/writer.hpp"
