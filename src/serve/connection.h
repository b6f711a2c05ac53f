#pragma once

#include <functional>

#include "serve/message.h"
#include "serve/socket.h"
#include "serve/workers.h"

namespace tidecp::serve {

// What to do with one request.
struct Plan {
  Work work = Work::kInstant;
  std::function<void()> answer;  // It replies. If it throws instead, the client gets the error.
  std::function<void()> done;    // Optional. It is called once a reply has ended, whole or not.

  // Requests with the same name here share a part of the threads. Empty for no such bound.
  std::string customer;

  // Work other than a batch gets its body only until it has more bytes than this. With zero it gets
  // none.
  size_t most_body_bytes = 0;

  // With this, such work gets its whole body instead, and a larger body gets 413.
  std::optional<size_t> body_limit;

  // Optional. It is called on a thread as a body grows past its share, with the bytes that it takes
  // now and may take at most. If it throws, the body is dropped and the client gets the error.
  std::function<void(BytesView held, size_t total)> check_memory;
};

// Fills in the plan from a request's header. It runs on the event loop, so it must never wait. If
// it throws, the client gets the error, and no body is read.
using Router = std::function<void(Exchange&, Plan&)>;

// Speaks HTTP/1.1 with one client, on the event loop. A request has a thread only while its handler
// runs: the body is read before that, and the reply is sent after it. It borrows its arguments.
class Connection {
 public:
  Connection(Socket& socket, const Router& router, Workers& workers, const ConnectionPolicy& policy)
      : socket_(socket), router_(router), workers_(workers), policy_(policy) {}

  // Answers requests until the connection ends. Throws if it ends badly.
  awaitable<void> serve();

 private:
  awaitable<void> run_handshake_step(std::function<void()> step);
  awaitable<bool> serve_one();
  awaitable<void> answer(Message& message, Plan& plan, std::optional<Quota::Lease>& memory);
  awaitable<void> read_header(Message& message, Quota::Lease& memory);
  awaitable<void> read_body(Message& message, const Plan& plan, Quota::Lease& memory);
  awaitable<bool> make_room(const Message& message, const Plan& plan, Quota::Lease& memory,
                            size_t room);
  awaitable<void> read_by_spool(Message& message, const Plan& plan, Quota::Lease& memory);
  awaitable<void> spool_body(Message& message, const Plan& plan, Quota::Lease& memory);
  awaitable<void> run_on_thread(Work work, const Quota::Lease& of_request,
                                std::function<void()> job);
  awaitable<void> read_small_body(Message& message, size_t most, Quota::Lease& memory);
  awaitable<void> begin_body(Message& message, Quota::Lease& memory);
  awaitable<void> check_memory(Message& message, const Plan& plan, Quota::Lease& memory,
                               size_t total);
  void allow_for_body(size_t bytes_read);
  awaitable<void> read_more(Message& message, size_t most);
  void parse(Message& message, BytesView fresh);
  awaitable<void> run(Work work, const Message& message, Quota::Lease& memory,
                      std::function<void()> job);
  awaitable<void> send(BytesView bytes, Quota::Lease& memory);

  Socket& socket_;
  const Router& router_;
  Workers& workers_;
  const ConnectionPolicy& policy_;
  Bytes unparsed_;
};

}  // namespace tidecp::serve
