#pragma once

// Typed messages and calls between nodes. Use everything here under the node's lock.
//
// A message is an aggregate with `static constexpr MessageKind kKind` and `static constexpr Lane
// kLane`. A request also names its `Reply` type, which comes back on the same lane. One that any
// worker may send to any node says `static constexpr bool kRelayed = true`: see
// Router::relay_through().
//
// A request that does no harm if it is served twice may say `static constexpr bool kRepeatable =
// true`. A caller whose answers have stopped then asks whether it is still being served, and sends
// it again if not. That inquiry and its answer take the ways of the request and its reply, so they
// overtake neither, and a slow link or server causes no repeats.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <set>

#include "base/wire.h"
#include "env/env.h"
#include "net/router.h"
#include "net/throttle.h"

namespace tidecp::net {

template <class Request>
concept Relayed = Request::kRelayed;

template <class Request>
concept Repeatable = Request::kRepeatable;

template <class Request>
inline constexpr Route kUsualRoute = Relayed<Request> ? Route::kByRelay : Route::kDirect;

// The unread end of a message, which it owns.
class Payload {
 public:
  explicit Payload(Bytes message) : message_(std::move(message)) {}

  BytesView view() const { return BytesView(message_).substr(start_); }
  Bytes release() && { return std::move(message_.erase(0, start_)); }

  template <class T>
  T take() {
    wire::Reader reader(view());
    T value = reader.get<T>();
    start_ = message_.size() - reader.rest().size();
    return value;
  }

 private:
  Bytes message_;
  size_t start_ = 0;
};

// Needs no lock.
template <class Header>
Bytes pack(const Header& header, BytesView payload = {}) {
  wire::Writer writer;
  writer.put(Header::kKind);
  writer.put(header);
  if (!payload.empty()) writer.raw(payload.data(), payload.size());
  return writer.take();
}

class Rpc {
 public:
  Rpc(Env& env, NodeId self, const Topology& topology = {});

  Env& env() const { return env_; }
  NodeId self() const { return self_; }
  Router& router() { return router_; }
  Throttle& throttle() { return throttle_; }
  const Topology& topology() const { return router_.topology(); }

  // `handler(from, message)` must not wait.
  template <class Message, class Handler>
  void on(Handler handler) {
    on_routed<Message>([handler](NodeId from, const Path&, Message message) mutable {
      handler(from, std::move(message));
    });
  }

  // The same for `handler(from, back, message)`, where `back` is the path for an answer.
  template <class Message, class Handler>
  void on_routed(Handler handler) {
    add_handler(Message::kKind, [handler](NodeId from, Path back, Payload body) mutable {
      handler(from, back, wire::decode_message<Message>(body.view()));
    });
  }

  // For a message that is a header and then bulk bytes, which `handler(from, lane, header,
  // payload)` may keep without a copy. The sender makes it with pack(), and gives it to router()
  // itself.
  template <class Header, class Handler>
  void on_packed(Handler handler) {
    add_handler(Header::kKind, [handler](NodeId from, Path path, Payload body) mutable {
      const auto header = body.take<Header>();
      handler(from, path.lane, header, std::move(body));
    });
  }

  // `handler(from, request)` returns the reply. It runs in a task, so it may wait, and an Error
  // that it throws reaches the caller. At most `tasks` run at once, since each is a thread on a
  // real machine. Other requests queue, and past a bound their callers get kBusy.
  template <class Request, class Handler>
  void serve(Handler handler, size_t tasks = 4) {
    add_service(Request::kKind, tasks, 1, [this, handler](std::span<const Incoming> one) LOCKED {
      const auto reply = handler(one[0].from, wire::decode_message<Request>(one[0].request.view()));
      answer(one[0], wire::encode<typename Request::Reply>(reply));
    });
  }

  // Spares a served request its task whenever `handler(request)` returns the reply. It must not
  // wait. Call it after serve().
  template <class Request, class Handler>
  void try_at_once(Handler handler) {
    add_shortcut(Request::kKind, [handler](BytesView request) -> std::optional<Bytes> {
      const std::optional<typename Request::Reply> reply =
          handler(wire::decode_message<Request>(request));
      return reply ? std::optional(wire::encode(*reply)) : std::nullopt;
    });
  }

  // For work that is cheaper in bulk, such as a sync. One task gives `handler` all the requests
  // that have queued, and it returns their replies in order. An Error that it throws reaches them
  // all. While a request has waited for longer than `overdue`, the queue's bound is small.
  template <class Request, class Handler>
  void serve_together(Handler handler, Duration overdue = Duration::max()) {
    add_service(Request::kKind, 1, kMaxNodes, [this, handler](std::span<Incoming> all) {
      std::vector<Request> requests;
      requests.reserve(all.size());
      env_.unlocked([&] {
        for (Incoming& one : all) {
          const Payload body = std::move(one.request);  // So that no request is held twice.
          requests.push_back(wire::decode_message<Request>(body.view()));
        }
      });
      const std::vector<typename Request::Reply> replies = handler(std::move(requests));
      router_.together([&] {
        for (size_t i = 0; i < all.size(); ++i) {
          answer(all[i], wire::encode<typename Request::Reply>(replies[i]));
        }
      });
    });
    backlogs_[Request::kKind].overdue = overdue;
  }

  // How long ago the oldest request came that serve_together() has not answered. Zero if none.
  Duration oldest_wait(MessageKind kind) const;

  template <class Message>
  void send(NodeId to, const Message& message) {
    router_.send(to, {Message::kLane}, pack(message));
  }

  // Throws what the handler threw, or kUnavailable after `timeout` or soon after `hopeless()`
  // holds.
  template <class Request>
  typename Request::Reply call(NodeId to, const Request& request, Duration timeout,
                               const std::function<bool()>& hopeless = {});

  Time last_heard(NodeId peer) const { return router_.last_heard(peer); }

  // Whether probes have shown that calls to that peer get no answer.
  bool is_unreachable(NodeId peer) const { return is_unreachable_ && is_unreachable_(peer); }
  void heed_links(std::function<bool(NodeId)> is_unreachable) {
    is_unreachable_ = std::move(is_unreachable);
  }

  // Whether the machines of so many voters are deaf to this node that it has no majority.
  bool is_cut_off() const { return is_cut_off_; }
  void set_cut_off(bool is_cut_off) { is_cut_off_ = is_cut_off; }

  // Asks for probes of a peer whose answer is late, since a wide cluster probes few links.
  void doubt(NodeId peer) { doubted_.insert(peer); }
  std::set<NodeId> take_doubted() { return std::exchange(doubted_, {}); }

 private:
  template <class Request>
  friend class Calls;

  using RawHandler = std::function<void(NodeId from, Path path, Payload body)>;
  using Outcome = std::variant<Payload, Error>;

  struct Incoming {
    NodeId from;
    Path path;  // The reply retraces it.
    uint64_t call;
    Payload request;
    Time came_at;
  };
  struct Backlog {
    Duration overdue{};
    std::optional<Time> since;
  };
  using RawService = std::function<void(std::span<Incoming>)>;
  using Shortcut = std::function<std::optional<Bytes>(BytesView request)>;
  struct Service;
  struct Repeat {
    NodeId to;
    Path path;
    Bytes request;
    uint32_t tries = 0;
  };

  // The gaps between inquiries double from the first to the last.
  static constexpr Duration kFirstInquiry = 500ms;
  static constexpr Duration kLongestBetweenInquiries = 2s;

  void add_handler(MessageKind kind, RawHandler handler);
  void add_service(MessageKind kind, size_t tasks, size_t at_once, RawService run);
  void add_shortcut(MessageKind kind, Shortcut shortcut);
  void drain(MessageKind kind, Service& service);
  void answer(const Incoming& incoming, const Bytes& reply);
  void fail(const Incoming& incoming, const Error& error);
  void send_back(const Incoming& incoming, MessageKind kind, BytesView body);
  void receive(NodeId from, Path path, Bytes message);
  void inquire(std::span<const uint64_t> calls);
  void answer_inquiries();

  Env& env_;
  const NodeId self_;
  uint64_t next_call_;
  Router router_;
  Throttle throttle_{env_};
  absl::flat_hash_map<MessageKind, RawHandler> handlers_;
  std::map<MessageKind, Backlog> backlogs_;  // Of serve_together().
  std::function<bool(NodeId)> is_unreachable_;
  bool is_cut_off_ = false;
  std::set<NodeId> doubted_;
  absl::flat_hash_map<uint64_t, std::function<void(Outcome)>> waiting_;
  absl::flat_hash_map<uint64_t, Repeat> repeats_;            // By call.
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> served_;  // Or queued. By caller and call.
};

// Several requests in flight at once. Replies that come after its destruction are dropped.
template <class Request>
class Calls {
 public:
  using Reply = typename Request::Reply;

  struct Answer {
    NodeId from;
    size_t call;  // How many calls were added before this one.
    std::optional<Reply> reply;
    std::optional<Error> error;  // Set if `reply` is not.
  };

  explicit Calls(Rpc& rpc) : rpc_(rpc), arrived_(rpc.env().make_signal()) {}
  Calls(const Calls&) = delete;
  ~Calls() {
    for (const uint64_t id : ids_) {
      rpc_.waiting_.erase(id);
      if (Repeatable<Request>) rpc_.repeats_.erase(id);
    }
  }

  void add(NodeId to, const Request& request, Route route = kUsualRoute<Request>) {
    Draft draft = begin(to, route);
    draft.complete(request);
    send(std::move(draft));
  }

  // For large requests, which it encodes and frees without the lock.
  void add_all(std::vector<std::pair<NodeId, Request>> requests,
               Route route = kUsualRoute<Request>) {
    std::vector<Draft> drafts;
    drafts.reserve(requests.size());
    for (const auto& [to, request] : requests) drafts.push_back(begin(to, route));
    rpc_.env().unlocked([&] {
      for (size_t i = 0; i < drafts.size(); ++i) {
        drafts[i].complete(std::exchange(requests[i].second, {}));
      }
    });
    rpc_.router_.together([&] {
      for (Draft& draft : drafts) send(std::move(draft));
    });
  }

  size_t outstanding() const { return ids_.size() - taken_; }

  // The next answer to arrive. Nothing at the deadline, or when none is outstanding.
  std::optional<Answer> next(Time deadline) {
    if (outstanding() == 0) return std::nullopt;
    const auto has_answer = [this] { return !answers_.empty(); };
    while (Repeatable<Request> && inquire_at_ < deadline &&
           !arrived_->wait_until(inquire_at_, has_answer)) {
      rpc_.inquire(ids_);
      inquire_after(std::min(2 * inquiry_gap_, Rpc::kLongestBetweenInquiries));
    }
    if (!arrived_->wait_until(deadline, has_answer)) return std::nullopt;
    if (Repeatable<Request>) inquire_after(Rpc::kFirstInquiry);
    Answer answer = std::move(answers_.front());
    answers_.pop_front();
    ++taken_;
    return answer;
  }

  // For a Reply that is an optional: the first that has a value and is wanted, if one comes in
  // time.
  Reply first_useful(Time deadline, const std::function<bool(const Reply&)>& is_wanted = {}) {
    while (auto answer = next(deadline)) {
      Reply reply = std::move(answer->reply).value_or(std::nullopt);
      if (reply && (!is_wanted || is_wanted(reply))) return reply;
    }
    return std::nullopt;
  }

 private:
  struct Draft {
    uint64_t id;
    NodeId to;
    Path path;
    Bytes message;
    Bytes copy;

    void complete(const Request& request) {
      wire::Writer writer;
      writer.put(std::pair(Request::kKind, id));
      writer.put(request);
      message = writer.take();
      if (Repeatable<Request>) copy = message;
    }
  };

  void inquire_after(Duration gap) { inquire_at_ = rpc_.env().now() + (inquiry_gap_ = gap); }

  Draft begin(NodeId to, Route route) {
    const uint64_t id = rpc_.next_call_++;
    rpc_.waiting_[id] = [this, to, call = ids_.size()](Rpc::Outcome outcome) {
      if (const auto* error = std::get_if<Error>(&outcome)) {
        answers_.push_back({to, call, std::nullopt, *error});
      } else {
        answers_.push_back(
            {to, call, wire::decode_message<Reply>(std::get<Payload>(outcome).view())});
      }
      arrived_->notify();
    };
    ids_.push_back(id);
    return {id, to, rpc_.router_.path_to(to, Request::kLane, route)};
  }

  void send(Draft draft) {
    if (Repeatable<Request>) {
      rpc_.repeats_[draft.id] = {draft.to, draft.path, std::move(draft.copy)};
      inquire_after(Rpc::kFirstInquiry);
    }
    rpc_.router_.send(draft.to, draft.path, std::move(draft.message));
  }

  Rpc& rpc_;
  std::unique_ptr<Signal> arrived_;
  std::vector<uint64_t> ids_;
  std::deque<Answer> answers_;
  size_t taken_ = 0;
  Duration inquiry_gap_{};
  Time inquire_at_ = kNever;
};

template <class Request>
typename Request::Reply Rpc::call(NodeId to, const Request& request, Duration timeout,
                                  const std::function<bool()>& hopeless) {
  Calls<Request> calls(*this);
  calls.add(to, request);
  const Time deadline = env_.now() + timeout;
  std::optional<typename Calls<Request>::Answer> answer;
  do {
    answer = calls.next(hopeless ? std::min(deadline, env_.now() + 250ms) : deadline);
  } while (!answer && env_.now() < deadline && hopeless && !hopeless());
  if (!answer) throw Error(Code::kUnavailable, "node {} did not answer", to);
  if (answer->error) throw Error(*answer->error);
  return *std::move(answer->reply);
}

}  // namespace tidecp::net
