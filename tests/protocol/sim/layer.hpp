// Sits between a simulated machine's state machines and its network, for trying variants of the protocol.
#pragma once

#include "cluster/protocol/store.hpp"

namespace gracetree::sim {

class Machine;

/// This one changes nothing.
class Layer {
 public:
  explicit Layer(Machine& machine) : machine_(machine) {}
  virtual ~Layer() = default;

  virtual void outgoing(protocol::Address to, protocol::Frame frame);
  virtual void incoming(protocol::Address from, const protocol::Frame& frame);
  virtual void storing(const protocol::StoreRequest& /*request*/) {}

 protected:
  Machine& machine_;
};

}  // namespace gracetree::sim
