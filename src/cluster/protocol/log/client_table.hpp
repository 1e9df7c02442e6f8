// Remembers the number that each client's recent records were given, so that a resent one can be answered.
#pragma once

#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::protocol {

class ClientTable {
 public:
  /// Past this many clients, the least recently used is dropped.
  static constexpr std::size_t kMaxClients = 8192;

  enum class Fate : std::uint8_t {
    kNew,
    kFound,
    kSkipped,  ///< A later record of that client was taken, and this one was not.
    kForgotten,
  };
  struct Answer {
    Fate fate = Fate::kNew;
    std::uint64_t number = 0;
  };

  /// Numbers must rise. A sequence that does not rise is forgotten, with all before it.
  void add(std::uint64_t client, std::uint64_t sequence, std::uint64_t number);
  [[nodiscard]] Answer find(std::uint64_t client, std::uint64_t sequence) const;
  /// Whether the client is unknown, and might have been known once.
  [[nodiscard]] bool may_have_dropped(std::uint64_t client) const {
    return dropped_any_ && !clients_.contains(client);
  }

  static void fields(auto& self, auto& visit) { visit(self.clients_, self.dropped_any_); }

 private:
  /// Consecutive sequences that got consecutive numbers.
  struct Span {
    std::uint64_t sequence = 0;
    std::uint64_t number = 0;
    std::uint64_t count = 0;

    static void fields(auto& self, auto& visit) { visit(self.sequence, self.number, self.count); }
  };
  struct History {
    std::uint64_t forgotten_below = 0;
    std::deque<Span> spans;

    static void fields(auto& self, auto& visit) { visit(self.forgotten_below, self.spans); }
    void after_decode() const { require(!spans.empty(), "a client has no records"); }
  };

  void drop_least_recent();

  std::map<std::uint64_t, History> clients_;
  bool dropped_any_ = false;
};

}  // namespace gracetree::protocol
