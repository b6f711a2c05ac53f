#include "net/rpc.h"

#include <spdlog/spdlog.h>

namespace tidecp::net {
namespace {

constexpr MessageKind kReply = 0;
constexpr MessageKind kFailure = 1;

}  // namespace

// Call ids start at random, so that a reply meant for an earlier boot matches nothing.
Rpc::Rpc(Env& env, NodeId self) : env_(env), self_(self), next_call_(env.random() >> 8) {
  const auto finish = [this](uint64_t call, Outcome outcome) {
    if (auto waiter = waiting_.extract(call)) waiter.mapped()(std::move(outcome));
  };
  add_handler(kReply, [finish](NodeId, Lane, wire::Reader& body) {
    const auto call = body.get<uint64_t>();
    finish(call, Bytes(body.rest()));
  });
  add_handler(kFailure, [finish](NodeId, Lane, wire::Reader& body) {
    const auto call = body.get<uint64_t>();
    const auto code = body.get<Code>();
    finish(call, Error(code, "{}", body.rest()));
  });
  env.network().set_receiver(
      [this](NodeId from, Lane lane, Bytes message) { receive(from, lane, message); });
}

void Rpc::add_handler(MessageKind kind, RawHandler handler) {
  check(handlers_.emplace(kind, std::move(handler)).second, "each message kind has one handler");
}

void Rpc::add_service(MessageKind kind, RawService service) {
  const auto shared = std::make_shared<RawService>(std::move(service));
  add_handler(kind, [this, shared](NodeId from, Lane lane, wire::Reader& body) {
    const auto call = body.get<uint64_t>();
    env_.spawn([this, shared, from, lane, call, request = Bytes(body.rest())] {
      answer(from, lane, call, *shared, request);
    });
  });
}

void Rpc::answer(NodeId to, Lane lane, uint64_t call, const RawService& service,
                 BytesView request) {
  Bytes reply;
  try {
    reply = wire::encode(std::pair(kReply, call)) + service(to, request);
  } catch (const Error& error) {
    reply = wire::encode(std::pair(kFailure, call)) + wire::encode(error.code()) + error.what();
  }
  env_.network().send(to, lane, std::move(reply));
}

void Rpc::receive(NodeId from, Lane lane, BytesView message) {
  if (from >= kMaxNodes) return;
  if (from >= heard_.size()) heard_.resize(from + 1);
  heard_[from] = env_.now();
  try {
    wire::Reader body(message);
    const auto handler = handlers_.find(body.get<MessageKind>());
    if (handler != handlers_.end()) handler->second(from, lane, body);
  } catch (const Error& error) {
    spdlog::warn("dropped a message from node {}: {}", from, error.what());
  }
}

}  // namespace tidecp::net
