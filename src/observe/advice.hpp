// What an operator can do where a cluster waits for a person. docs/guide/runbook.md has the reasons.
#pragma once

#include "observe/sample.hpp"

namespace gracetree::observe {

// One sentence for each thing to do, with its command, the most urgent first. The sample must have a cluster.
std::vector<std::string> advice_for(const Sample& sample);

}  // namespace gracetree::observe
