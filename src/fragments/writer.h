#pragma once

#include "fragments/laggards.h"
#include "fragments/messages.h"

namespace tidecp::fragments {

// Whether the nodes are a majority of each of the configurations.
bool is_majority(const NodeSet& nodes, const Targets& targets);

// The largest k that leaves an object safe if the `prompt` nodes take it, less slack for slow ones.
uint32_t choose_k(const NodeSet& prompt, std::span<const NodeSet> configurations,
                  Patience patience);

// Codes objects and sends out their fragments. See Store::write.
class Writer {
 public:
  using Produce = absl::FunctionRef<Bytes(size_t)>;

  explicit Writer(net::Rpc& rpc) : rpc_(rpc), laggards_(rpc) {}

  Receipt write(const Targets& targets, size_t segments, Produce produce, Patience patience);
  double expansion(const Targets& targets, Patience patience) const;

 private:
  // Consecutive segments that go out in one message to each node.
  struct Part {
    size_t first = 0;
    std::vector<Bytes> segments;
    uint64_t bytes = 0;

    size_t end() const { return first + segments.size(); }
  };

  static Part produce_part(size_t first, size_t segments, Produce produce, size_t nodes);

  // A receipt with no id yet, whose holders are all the nodes worth sending to.
  Receipt plan(const Targets& targets, Patience patience) const;

  net::Route route_of_stripes() const;

  // Narrows the receipt's holders to those that synced the part. Throws without a majority.
  template <Patience kPatience>
  void send(const Targets& targets, const Part& part, Receipt& receipt);

  template <Patience kPatience>
  NodeSet collect(net::Calls<Put<kPatience>>& calls, net::Route route, const Targets& targets,
                  const Receipt& sent, Duration transfer);

  net::Rpc& rpc_;
  Laggards laggards_;
  Time avoids_hubs_until_;
  Time avoids_relays_until_;
};

}  // namespace tidecp::fragments
