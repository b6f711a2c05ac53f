#include "net/rpc.h"

#include <spdlog/spdlog.h>

#include "base/causes.h"

namespace tidecp::net {
namespace {

constexpr MessageKind kReply = 0;
constexpr MessageKind kFailure = 1;

// It comes back if the call is neither queued nor being served. Release 0.8.0 ignores it.
struct Inquiry {
  static constexpr MessageKind kKind = 5;
  uint64_t call = 0;
  uint32_t tries = 0;
  bool is_back = false;
};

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
Rpc::Rpc(Env& env, NodeId self, const Topology& topology)
    : env_(env),
      self_(self),
      next_call_(env.random() >> 8),
      router_(env, self, topology, std::bind_front(&Rpc::receive, this)) {
  const auto finish = [this](uint64_t call, Outcome outcome) {
    repeats_.erase(call);
    if (auto waiter = waiting_.extract(call)) waiter.mapped()(std::move(outcome));
  };
  add_handler(kReply, [finish](NodeId, Path, Payload body) {
    const auto call = body.take<uint64_t>();
    finish(call, std::move(body));
  });
  add_handler(kFailure, [finish](NodeId, Path, Payload body) {
    const auto call = body.take<uint64_t>();
    const auto code = body.take<Code>();
    const BytesView text = body.view().substr(0, body.view().find('\0'));
    const BytesView name = body.view().substr(std::min(text.size() + 1, body.view().size()));
    finish(call, received_error(code, name, text));
  });
  answer_inquiries();
}

void Rpc::inquire(std::span<const uint64_t> calls) {
  router_.together([&] {
    for (const uint64_t call : calls) {
      const auto found = repeats_.find(call);
      if (found == repeats_.end()) continue;
      const Repeat& repeat = found->second;
      router_.send(repeat.to, repeat.path, pack(Inquiry{call, repeat.tries}));
    }
  });
}

void Rpc::answer_inquiries() {
  on_routed<Inquiry>([this](NodeId from, const Path& back, Inquiry inquiry) {
    if (!std::exchange(inquiry.is_back, true)) {
      if (!served_.contains({from, inquiry.call})) router_.send(from, back, pack(inquiry));
      return;
    }
    const auto found = repeats_.find(inquiry.call);
    if (found == repeats_.end() || found->second.tries != inquiry.tries) return;
    Repeat& repeat = found->second;
    ++repeat.tries;
    spdlog::debug("repeating a request to node {}", from);
    router_.send(repeat.to, repeat.path, repeat.request);
  });
}

void Rpc::add_handler(MessageKind kind, RawHandler handler) {
  check(handlers_.emplace(kind, std::move(handler)).second, "each message kind has one handler");
}

void Rpc::add_service(MessageKind kind, size_t tasks, size_t at_once, RawService run) {
  const auto service = std::make_shared<Service>(Service{std::move(run), tasks, at_once});
  add_handler(kind, [this, kind, service](NodeId from, Path path, Payload body) {
    const auto call = body.take<uint64_t>();
    Incoming incoming{from, path, call, std::move(body), env_.now()};
    const auto backlog = backlogs_.find(kind);
    const bool overdue = backlog != backlogs_.end() && oldest_wait(kind) > backlog->second.overdue;
    if (service->requests >= kMostRequests ||
        service->bytes > (overdue ? kMostBytesAtOnce : kMostBytes)) {
      return fail(incoming, Error(Code::kBusy, "node {} has too many requests", self_));
    }
    served_.emplace(from, call);
    ++service->requests;
    service->bytes += incoming.request.view().size();
    service->queue.push_back(std::move(incoming));
    if (service->idle_tasks == 0) return;
    --service->idle_tasks;
    env_.spawn([this, kind, service] { drain(kind, *service); });
  });
}

void Rpc::add_shortcut(MessageKind kind, Shortcut shortcut) {
  RawHandler& handler = handlers_.at(kind);
  handler = [this, shortcut = std::move(shortcut), usual = std::move(handler)](
                NodeId from, Path path, Payload body) {
    wire::Reader reader(body.view());
    const auto call = reader.get<uint64_t>();
    const std::optional<Bytes> reply = shortcut(reader.rest());
    if (!reply) return usual(from, path, std::move(body));
    answer({from, path, call, std::move(body)}, *reply);
  };
}

Duration Rpc::oldest_wait(MessageKind kind) const {
  const auto backlog = backlogs_.find(kind);
  if (backlog == backlogs_.end()) return {};
  const Time now = env_.now();
  return now - backlog->second.since.value_or(now);
}

void Rpc::drain(MessageKind kind, Service& service) {
  const auto backlog = backlogs_.find(kind);
  while (!service.queue.empty()) {
    if (backlog != backlogs_.end()) backlog->second.since = service.queue.front().came_at;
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
    for (const Incoming& incoming : taken) served_.erase({incoming.from, incoming.call});
    service.requests -= taken.size();
    service.bytes -= bytes;
  }
  if (backlog != backlogs_.end()) backlog->second.since.reset();
  ++service.idle_tasks;
}

void Rpc::answer(const Incoming& incoming, const Bytes& reply) {
  send_back(incoming, kReply, reply);
}

// The name follows a zero byte, where release 0.7.0 takes the text to end.
void Rpc::fail(const Incoming& incoming, const Error& error) {
  send_back(incoming, kFailure,
            wire::encode(error.code()) + error.what() + '\0' + Bytes(error.kind().name));
}

void Rpc::send_back(const Incoming& incoming, MessageKind kind, BytesView body) {
  wire::Writer writer;
  writer.put(std::pair(kind, incoming.call));
  writer.raw(body.data(), body.size());
  router_.send(incoming.from, incoming.path, writer.take());
}

void Rpc::receive(NodeId from, Path path, Bytes message) {
  Payload body(std::move(message));
  const auto handler = handlers_.find(body.take<MessageKind>());
  if (handler != handlers_.end()) handler->second(from, path, std::move(body));
}

}  // namespace tidecp::net
