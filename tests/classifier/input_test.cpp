#include "support.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

}  // namespace
}  // namespace gracetree::classifier
