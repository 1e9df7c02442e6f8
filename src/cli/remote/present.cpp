// For `gracetree-remote`.
#include "cli/remote/api.hpp"

gracetree::cli::RemoteApi gracetree::cli::remote_api() { return {remote::connect, remote::serve}; }
