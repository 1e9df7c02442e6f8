// Stands for distance, since a kernel may lack netem: it gives back each packet that is routed to it, late.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <iostream>
#include <system_error>

#include "records.hpp"

namespace gracetree::day {

// The words are the name of a TUN device, and the delay in microseconds.
int run_delay(std::span<const std::string> words) {
  using Clock = std::chrono::steady_clock;
  if (words.size() != 2) throw std::invalid_argument("delay takes DEVICE MICROSECONDS");
  const std::chrono::microseconds delay(std::stoul(words[1]));
  const int device = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  ifreq request{};
  words[0].copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (device < 0 || ::ioctl(device, TUNSETIFF, &request) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot open " + words[0]);
  std::cout << "ready" << std::endl;
  std::deque<std::pair<Clock::time_point, std::string>> held;
  std::string packet(1 << 16, '\0');
  for (;;) {
    const std::chrono::nanoseconds wait = held.empty() ? delay : held.front().first - Clock::now();
    const timespec timeout{0, std::clamp<std::int64_t>(wait.count(), 0, 999'999'999)};
    pollfd readable{device, POLLIN, 0};
    ::ppoll(&readable, 1, &timeout, nullptr);
    for (ssize_t size = 0; (size = ::read(device, packet.data(), packet.size())) > 0;)
      held.emplace_back(Clock::now() + delay, packet.substr(0, static_cast<std::size_t>(size)));
    for (; !held.empty() && held.front().first <= Clock::now(); held.pop_front()) {
      if (::write(device, held.front().second.data(), held.front().second.size()) < 0)
        throw std::system_error(errno, std::generic_category(), "cannot pass a packet on");
    }
  }
}

}  // namespace gracetree::day
