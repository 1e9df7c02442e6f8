// An IPv4 packet classifier in a domain's heap, edited while readers classify. See docs/classifier.md.
#pragma once

#include "gracetree/classifier/builder.hpp"
#include "gracetree/classifier/cluster.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "gracetree/classifier/rule.hpp"
#include "gracetree/classifier/rule_file.hpp"
#include "gracetree/classifier/table.hpp"
#include "gracetree/classifier/writer.hpp"
#include "gracetree/gracetree.hpp"
