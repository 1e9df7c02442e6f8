// All that the tracker asks of Linux.
#pragma once

#include "host/os/clock.hpp"
#include "host/os/errors.hpp"
#include "host/os/files.hpp"
#include "host/os/machine.hpp"
#include "host/os/race_detector.hpp"
#include "host/os/service_thread.hpp"
#include "host/os/threads.hpp"
