#include "net/rpc.h"

#include <spdlog/spdlog.h>

namespace tidecp::net {
namespace {

constexpr MessageKind kReply = 0;
constexpr MessageKind kFailure = 1;

// Each is a thread on a real machine. This lets every node have two requests here at once.
constexpr size_t kMostServing = 2 * kMaxNodes;

}  // namespace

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

void Rpc::add_service(MessageKind kind, RawService service) {
  const auto shared = std::make_shared<RawService>(std::move(service));
  add_handler(kind, [this, shared](NodeId from, Lane lane, Payload body) {
    const auto call = body.take<uint64_t>();
    if (serving_ >= kMostServing) {
      return fail(from, lane, call, Error(Code::kBusy, "node {} has too many requests", self_));
    }
    ++serving_;
    env_.spawn([this, shared, from, lane, call, request = std::move(body)] {
      answer(from, lane, call, *shared, request.view());
      --serving_;
    });
  });
}

void Rpc::answer(NodeId to, Lane lane, uint64_t call, const RawService& service,
                 BytesView request) {
  try {
    env_.network().send(to, lane, wire::encode(std::pair(kReply, call)) + service(to, request));
  } catch (const Error& error) {
    fail(to, lane, call, error);
  }
}

void Rpc::fail(NodeId to, Lane lane, uint64_t call, const Error& error) {
  env_.network().send(
      to, lane,
      wire::encode(std::pair(kFailure, call)) + wire::encode(error.code()) + error.what());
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
