#include "net/rpc.h"

#include <spdlog/spdlog.h>

namespace tidecp::net {
namespace {

constexpr MessageKind kReply = 0;
constexpr MessageKind kFailure = 1;

// Of each kind. This lets every node have two requests here at once.
constexpr size_t kMostRequests = 2 * kMaxNodes;
constexpr size_t kMostBytes = size_t{512} << 20;
constexpr size_t kMostBytesAtOnce = size_t{32} << 20;

}  // namespace

struct Rpc::Service {
  RawService run;
  size_t idle_tasks;
  size_t at_once;
  std::deque<Incoming> queue;
  size_t requests = 0;  // Queued or being served.
  size_t bytes = 0;
};

// Call ids start at random, so that a reply meant for an earlier boot matches nothing.
Rpc::Rpc(Env& env, NodeId self) : env_(env), self_(self), next_call_(env.random() >> 8) {
  const auto finish = [this](uint64_t call, Outcome outcome) {
    if (auto waiter = waiting_.extract(call)) waiter.mapped()(std::move(outcome));
  };
  add_handler(kReply, [finish](NodeId, Lane, Payload body) {
    const auto call = body.take<uint64_t>();
    finish(call, std::move(body));
  });
  add_handler(kFailure, [finish](NodeId, Lane, Payload body) {
    const auto call = body.take<uint64_t>();
    const auto code = body.take<Code>();
    finish(call, Error(code, "{}", body.view()));
  });
  env.network().set_receiver(
      [this](NodeId from, Lane lane, Bytes message) { receive(from, lane, std::move(message)); });
}

void Rpc::add_handler(MessageKind kind, RawHandler handler) {
  check(handlers_.emplace(kind, std::move(handler)).second, "each message kind has one handler");
}

void Rpc::add_service(MessageKind kind, size_t tasks, size_t at_once, RawService run) {
  const auto service = std::make_shared<Service>(Service{std::move(run), tasks, at_once});
  add_handler(kind, [this, service](NodeId from, Lane lane, Payload body) {
    const auto call = body.take<uint64_t>();
    Incoming incoming{from, lane, call, std::move(body)};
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
  env_.network().send(incoming.from, incoming.lane,
                      wire::encode(std::pair(kReply, incoming.call)) + reply);
}

void Rpc::fail(const Incoming& incoming, const Error& error) {
  env_.network().send(
      incoming.from, incoming.lane,
      wire::encode(std::pair(kFailure, incoming.call)) + wire::encode(error.code()) + error.what());
}

void Rpc::receive(NodeId from, Lane lane, Bytes message) {
  if (from >= kMaxNodes) return;
  if (from >= heard_.size()) heard_.resize(from + 1);
  heard_[from] = env_.now();
  try {
    Payload body(std::move(message));
    const auto handler = handlers_.find(body.take<MessageKind>());
    if (handler != handlers_.end()) handler->second(from, lane, std::move(body));
  } catch (const Error& error) {
    spdlog::warn("dropped a message from node {}: {}", from, error.what());
  }
}

}  // namespace tidecp::net
