#include "net/rpc.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/topology.h"

namespace tidecp::net {
namespace {

constexpr MessageKind kReply = 0;
constexpr MessageKind kFailure = 1;
constexpr MessageKind kToRelay = 2;    // Then its receiver, and a message.
constexpr MessageKind kFromRelay = 3;  // Then its sender, and the message.
constexpr MessageKind kPooled = 6;     // Then some messages.

constexpr Duration kHubHold = 100ms;

// Of each kind. This lets every node have two requests here at once.
constexpr size_t kMostRequests = 2 * kMaxNodes;
constexpr size_t kMostBytes = size_t{512} << 20;
constexpr size_t kMostBytesAtOnce = size_t{32} << 20;

}  // namespace

NodeId checked_id(NodeId node) {
  if (node >= kMaxNodes) throw Error(Code::kCorrupt, "there is no node {}", node);
  return node;
}

struct Rpc::Service {
  RawService run;
  size_t idle_tasks;
  size_t at_once;
  std::deque<Incoming> queue;
  size_t requests = 0;  // Queued or being served.
  size_t bytes = 0;
};

// Call ids start at random, so that a reply meant for an earlier boot matches nothing.
Rpc::Rpc(Env& env, NodeId self)
    : env_(env),
      self_(self),
      next_call_(env.random() >> 8),
      detours_(env, self),
      own_pool_(env, 0s, pool_sender()),
      hub_pool_(env, kHubHold, pool_sender()) {
  const auto finish = [this](uint64_t call, Outcome outcome) {
    if (auto waiter = waiting_.extract(call)) waiter.mapped()(std::move(outcome));
  };
  add_handler(kReply, [finish](NodeId, Path, Payload body) {
    const auto call = body.take<uint64_t>();
    finish(call, std::move(body));
  });
  add_handler(kFailure, [finish](NodeId, Path, Payload body) {
    const auto call = body.take<uint64_t>();
    const auto code = body.take<Code>();
    finish(call, Error(code, "{}", body.view()));
  });
  add_handler(kToRelay, [this](NodeId from, Path path, Payload body) {
    const NodeId to = checked_id(body.take<NodeId>());
    Bytes message = wire::encode(std::pair(kFromRelay, from)).append(body.view());
    if (path.pooled) return hub_pool_.add(to, path.lane, message);
    detours_.send(to, path.lane, std::move(message));
  });
  add_handler(kPooled, [this](NodeId from, Path path, Payload body) {
    if (path.pooled) throw Error(Code::kCorrupt, "a pool holds another");
    for (wire::Reader reader(body.view()); !reader.rest().empty();) {
      receive(from, {.lane = path.lane, .pooled = true}, reader.get<Bytes>());
    }
  });
  env.network().set_receiver(
      [this](NodeId from, Lane lane, Bytes message) { receive(from, {lane}, std::move(message)); });
}

void Rpc::add_handler(MessageKind kind, RawHandler handler) {
  check(handlers_.emplace(kind, std::move(handler)).second, "each message kind has one handler");
}

void Rpc::add_service(MessageKind kind, size_t tasks, size_t at_once, RawService run) {
  const auto service = std::make_shared<Service>(Service{std::move(run), tasks, at_once});
  add_handler(kind, [this, service](NodeId from, Path path, Payload body) {
    const auto call = body.take<uint64_t>();
    Incoming incoming{from, path, call, std::move(body)};
    if (service->requests >= kMostRequests || service->bytes > kMostBytes) {
      return fail(incoming, Error(Code::kBusy, "node {} has too many requests", self_));
    }
    ++service->requests;
    service->bytes += incoming.request.view().size();
    service->queue.push_back(std::move(incoming));
    if (service->idle_tasks == 0) return;
    --service->idle_tasks;
    env_.spawn([this, service] { drain(*service); });
  });
}

void Rpc::drain(Service& service) {
  while (!service.queue.empty()) {
    std::vector<Incoming> taken;
    size_t bytes = 0;
    while (!service.queue.empty() && taken.size() < service.at_once && bytes < kMostBytesAtOnce) {
      bytes += service.queue.front().request.view().size();
      taken.push_back(std::move(service.queue.front()));
      service.queue.pop_front();
    }
    try {
      service.run(taken);
    } catch (const Error& error) {
      for (const Incoming& incoming : taken) fail(incoming, error);
    }
    service.requests -= taken.size();
    service.bytes -= bytes;
  }
  ++service.idle_tasks;
}

void Rpc::answer(const Incoming& incoming, const Bytes& reply) {
  send_back(incoming, kReply, reply);
}

void Rpc::fail(const Incoming& incoming, const Error& error) {
  send_back(incoming, kFailure, wire::encode(error.code()) + error.what());
}

void Rpc::send_back(const Incoming& incoming, MessageKind kind, BytesView body) {
  wire::Writer writer = address(incoming.from, incoming.path.relay);
  writer.put(std::pair(kind, incoming.call));
  writer.raw(body.data(), body.size());
  send_by(incoming.path, incoming.from, writer.take());
}

void Rpc::send_by(const Path& path, NodeId to, Bytes message) {
  if (path.pooled) return own_pool_.add(path.relay.value_or(to), path.lane, message);
  detours_.send(path.relay.value_or(to), path.lane, std::move(message));
}

Pool::Send Rpc::pool_sender() {
  return [this](NodeId to, Lane lane, BytesView messages) {
    detours_.send(to, lane, wire::encode(kPooled).append(messages));
  };
}

void Rpc::relay_through(std::vector<NodeId> ascending) {
  relays_ = std::move(ascending);
  check(!is_off_grid(self_), "a node is on its own grid");
}

bool Rpc::is_off_grid(NodeId peer) const {
  return !relays_.empty() && !std::ranges::binary_search(relays_, peer);
}

Rpc::Path Rpc::path_to(NodeId peer, Lane lane, Route route) const {
  if (route == Route::kDirect || relays_.empty() || is_off_grid(peer)) return {lane};
  const auto seat = [this](NodeId node) {
    return std::ranges::lower_bound(relays_, node) - relays_.begin();
  };
  const Grid grid(relays_.size());
  const bool pooled = route == Route::kByHub;
  const NodeId relay =
      relays_[pooled ? grid.hub(seat(peer)) : grid.relay(seat(self_), grid.column_of(seat(peer)))];
  return {lane, relay == self_ || relay == peer ? std::nullopt : std::optional(relay), pooled};
}

wire::Writer Rpc::address(NodeId to, std::optional<NodeId> relay) {
  wire::Writer writer;
  if (relay) writer.put(std::pair(kToRelay, to));
  return writer;
}

void Rpc::receive(NodeId from, Path path, Bytes message) {
  if (from >= kMaxNodes) return;
  heard_[from] = env_.now();
  try {
    const std::optional<NodeId> sender = detours_.receive(from, path.lane, message);
    if (!sender) return;
    heard_[from = *sender] = env_.now();
    Payload body(std::move(message));
    auto kind = body.take<MessageKind>();
    if (kind == kFromRelay) {
      path.relay = std::exchange(from, checked_id(body.take<NodeId>()));
      heard_[from] = env_.now();
      kind = body.take<MessageKind>();
    }
    const auto handler = handlers_.find(kind);
    if (handler != handlers_.end()) handler->second(from, path, std::move(body));
  } catch (const Error& error) {
    spdlog::warn("dropped a message from node {}: {}", from, error.what());
  }
}

}  // namespace tidecp::net
