// Lets the caller of a blocking call to etcd end it before its timeout.
#pragma once

#include <functional>

namespace gracetree::cluster::etcd {

/// Asked again and again while a call hears nothing. A yes fails the call. It may be empty.
using Hopeless = std::function<bool()>;

}  // namespace gracetree::cluster::etcd
