// A sample as Prometheus metrics. The alerts and the dashboard in packaging/ depend on their names.
#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "observe/sample.hpp"

namespace gracetree::observe {

std::vector<prometheus::MetricFamily> metrics_of(const Sample& sample);

}  // namespace gracetree::observe
