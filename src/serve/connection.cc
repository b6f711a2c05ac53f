#include "serve/connection.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/post.hpp>
#include <boost/beast/core/string.hpp>

#include "base/error.h"
#include "serve/errors.h"

namespace tidecp::serve {
namespace {

// std::string::reserve() would round up to twice the present capacity.
void reserve_exactly(Bytes& bytes, size_t capacity) {
  Bytes larger;
  larger.reserve(capacity);
  larger += bytes;
  bytes.swap(larger);
}

void check_body_size(size_t bytes, size_t limit) {
  if (bytes > limit)
    throw Rejection(413, fmt::format("this body may hold at most {} bytes", limit));
}

}  // namespace

awaitable<void> Connection::serve() {
  socket_.allow(policy_.patience);
  co_await socket_.shake_hands(std::bind_front(&Connection::run_handshake_step, this));
  for (;;) {
    if (unparsed_.empty()) {
      socket_.allow(policy_.idle);
      unparsed_ = co_await socket_.read(ConnectionPolicy::kFirstReadBytes);
      if (unparsed_.empty()) co_return;
    }
    if (!co_await serve_one()) break;
  }
  co_await socket_.finish(ConnectionPolicy::kLinger);
}

awaitable<void> Connection::run_handshake_step(std::function<void()> step) {
  Quota::Lease thread(workers_.threads(Work::kHandshake), socket_);
  co_await thread.grow_to(1);
  socket_.throw_if_cut();
  co_await workers_.run(Work::kHandshake, std::move(step));
}

awaitable<bool> Connection::serve_one() {
  Message message;
  Plan plan;
  const absl::Cleanup tell = [&] {
    if (plan.done && message.status() != 0) plan.done();
  };
  Quota::Lease header_memory(workers_.header_memory(), socket_);
  std::optional<Quota::Lease> memory;
  bool has_begun = false;
  const absl::Cleanup uncount = [&] { workers_.requests -= has_begun ? 1 : 0; };
  try {
    co_await read_header(message, header_memory);
    has_begun = true;
    ++workers_.requests;
    if (workers_.finishing) message.make_last();
    co_await answer(message, plan, memory);
  } catch (...) {
    Bytes().swap(message.body());
    reporting_errors(message, [] { throw; });
  }
  if (!memory) memory.emplace(workers_.memory(Work::kInstant), socket_);
  const bool ends_by_closing = message.ends_by_closing();
  if (ends_by_closing) socket_.reset_if_closed(true);
  co_await send(message.take_output(), *memory);
  if (const Message::SharedPart shared = message.take_shared(); shared.owner) {
    co_await send(shared.bytes, *memory);
    co_await send(shared.tail, *memory);
  }
  for (size_t sent = 0; message.has_more();) {
    // The kernel takes the first bytes even from a client that reads none.
    if (sent > ConnectionPolicy::kUnreadBytes) memory->note_alive();
    co_await run(plan.work, message, *memory, [&] { message.make_more(); });
    sent += message.output_bytes();
    co_await send(message.take_output(), *memory);
  }
  if (ends_by_closing) socket_.reset_if_closed(false);
  co_return message.keeps_alive();
}

awaitable<void> Connection::answer(Message& message, Plan& plan,
                                   std::optional<Quota::Lease>& memory) {
  router_(message, plan);
  if (plan.work == Work::kQuery) {
    // A client may end its side and still read, so a quick query is always answered.
    message.watch_client(
        [has_hung_up = socket_.hangup_watch(), from = std::chrono::steady_clock::now() + 1s] {
          return std::chrono::steady_clock::now() > from && has_hung_up();
        });
  }
  // A turn comes before the body is read, so that one caller can fill neither threads nor memory.
  const auto turns = plan.customer.empty() ? nullptr : workers_.turns_of(plan.customer, plan.work);
  std::optional<Quota::Lease> turn;
  if (turns) co_await turn.emplace(*turns, socket_).grow_to(1);
  std::optional<SignInLine::Place> sign_in;
  if (plan.work == Work::kSignIn) {
    co_await sign_in.emplace(workers_.sign_ins(), socket_).await_turn();
    message.watch_client([&sign_in] { return sign_in->is_displaced(); });
  }
  const bool is_small_batch = plan.work == Work::kBatch && message.declared_length().value_or(
                                                               SIZE_MAX) < policy_.small_body_bytes;
  memory.emplace(is_small_batch ? workers_.small_body_memory() : workers_.memory(plan.work),
                 socket_);
  if (plan.work == Work::kBatch) {
    co_await read_body(message, plan, *memory);
    message.note_wait(memory->waited());
    // The handler's end is posted after this, so the lease is still there.
    message.on_body_freed([&memory, loop = co_await boost::asio::this_coro::executor] {
      boost::asio::post(loop, [&memory] { memory->settle(0); });
    });
  } else if (plan.body_limit) {
    co_await read_body(message, plan, *memory);
  } else if (plan.most_body_bytes > 0 && !message.is_whole()) {
    co_await read_small_body(message, plan.most_body_bytes, *memory);
  }
  if (plan.work == Work::kInstant) {
    plan.answer();
  } else {
    // Errors such as 404 and 429 are common, and unwinding them here spares the loop that work.
    co_await run(plan.work, message, *memory, [&] {
      reporting_errors(message, plan.answer);
      Bytes().swap(message.body());
    });
  }
  // A 403 is for someone whom the provider has vouched for.
  if (sign_in && (message.status() == 200 || message.status() == 403)) sign_in->note_success();
}

// A header of the usual size never waits for room, and is counted only while it is half read. A
// larger one waits, and is counted until its reply has been sent.
awaitable<void> Connection::read_header(Message& message, Quota::Lease& memory) {
  constexpr size_t kUsualBytes = ConnectionPolicy::kFirstReadBytes;
  socket_.allow(policy_.patience);
  parse(message, {});
  while (!message.has_header()) {
    const size_t bytes = message.field_bytes() + unparsed_.size();
    if (bytes >= kUsualBytes) co_await memory.grow_to(bytes + kUsualBytes);
    memory.settle(bytes);
    co_await read_more(message, kUsualBytes);
  }
  memory.settle(message.field_bytes() > kUsualBytes ? message.field_bytes() : 0);
}

awaitable<void> Connection::begin_body(Message& message, Quota::Lease& memory) {
  if (boost::beast::iequals(message.header("Expect"), "100-continue")) {
    co_await send("HTTP/1.1 100 Continue\r\n\r\n", memory);
  }
  socket_.allow(policy_.patience);
  parse(message, {});
}

awaitable<void> Connection::read_small_body(Message& message, size_t most, Quota::Lease& memory) {
  co_await begin_body(message, memory);
  while (!message.is_whole() && message.body().size() <= most) {
    memory.settle(message.body().size() + unparsed_.size());
    co_await read_more(message, ConnectionPolicy::kFirstReadBytes);
  }
}

// Memory is taken for what has arrived and as much again, and never for what is only declared.
awaitable<void> Connection::read_body(Message& message, const Plan& plan, Quota::Lease& memory) {
  if (message.is_whole()) co_return;
  const size_t limit = plan.body_limit.value_or(kMaxBodyBytes);
  const std::optional<size_t> length = message.declared_length();
  check_body_size(length.value_or(0), limit);
  co_await begin_body(message, memory);
  Bytes& body = message.body();
  size_t room = 0;
  while (!message.is_whole()) {
    check_body_size(body.size(), limit);
    if (body.size() >= room) {
      const size_t at_hand = body.size() + socket_.available();
      // One byte past the limit leaves room to read what follows the last chunk.
      room = std::min(2 * at_hand + ConnectionPolicy::kFirstReadBytes, length.value_or(limit + 1));
      if (length) memory.note_unread(*length - body.size());
      if (!co_await make_room(message, plan, memory, room)) {
        co_return co_await read_by_spool(message, plan, memory);
      }
      // A body that grows is there twice for a moment.
      const size_t total = length ? 2 * *length : body.size() + room;
      if (room >= policy_.small_body_bytes) co_await check_memory(message, plan, memory, total);
      reserve_exactly(body, room);
    }
    memory.note_progress(body.size(), length.value_or(2 * body.size()));
    allow_for_body(body.size());
    co_await read_more(message, room - body.size());
  }
  check_body_size(body.size(), limit);
  memory.note_unread(0);
  if (room == 0) co_await memory.grow_to(body.size());
}

// Returns false if the body should go to the spool instead. One that has arrived cannot stall.
awaitable<bool> Connection::make_room(const Message& message, const Plan& plan,
                                      Quota::Lease& memory, size_t room) {
  const bool may_stall = message.peek_body().size() + socket_.available() <
                         message.declared_length().value_or(SIZE_MAX);
  if (plan.work == Work::kBatch && may_stall && workers_.spool().has_room())
    co_return co_await memory.grow_unless_stalled(room);
  co_await memory.grow_to(room);
  co_return true;
}

// Until a body is read, nothing tells it from those that stall. So while they hold up the line, it
// is read to the disk, and takes memory only once it is whole.
awaitable<void> Connection::read_by_spool(Message& message, const Plan& plan,
                                          Quota::Lease& memory) {
  std::exception_ptr failure;
  try {
    co_await spool_body(message, plan, memory);
  } catch (...) {
    failure = std::current_exception();
  }
  co_await run_on_thread(Work::kSpool, memory, [this] { workers_.spool().shrink(); });
  if (failure) std::rethrow_exception(failure);
}

awaitable<void> Connection::spool_body(Message& message, const Plan& plan, Quota::Lease& memory) {
  Bytes& body = message.body();
  Quota::Lease space(workers_.spool_space(), memory);
  Spool::Body spooled(workers_.spool());
  for (;;) {
    co_await space.grow_to(spooled.size() + body.size() + ConnectionPolicy::kStepBytes);
    {
      // Only a body that has a thread reads a large step, so few such steps are ever in memory.
      Quota::Lease thread(workers_.threads(Work::kSpool), memory);
      co_await thread.grow_to(1);
      if (!message.is_whole()) parse(message, socket_.read_at_hand(ConnectionPolicy::kStepBytes));
      check_body_size(spooled.size() + body.size(), kMaxBodyBytes);
      co_await workers_.run(Work::kSpool, [&] { spooled.append(body); });
    }
    Bytes().swap(body);
    memory.settle(0);
    if (message.is_whole()) break;
    space.note_progress(spooled.size(), message.declared_length().value_or(2 * spooled.size()));
    allow_for_body(spooled.size());
    co_await read_more(message, ConnectionPolicy::kFirstReadBytes);
  }
  memory.note_unread(0);
  co_await memory.grow_to(spooled.size());
  co_await check_memory(message, plan, memory, spooled.size());
  co_await run_on_thread(Work::kSpool, memory, [&] { body = spooled.read(); });
}

awaitable<void> Connection::run_on_thread(Work work, const Quota::Lease& of_request,
                                          std::function<void()> job) {
  Quota::Lease thread(workers_.threads(work), of_request);
  co_await thread.grow_to(1);
  co_await workers_.run(work, std::move(job));
}

// A body that is refused is read to its end, or a slow client would get a reset for an answer.
awaitable<void> Connection::check_memory(Message& message, const Plan& plan, Quota::Lease& memory,
                                         size_t total) {
  const size_t share = policy_.work[static_cast<size_t>(plan.work)].mebibytes << 20;
  if (!plan.check_memory || total <= share) co_return;
  Bytes& body = message.body();
  std::exception_ptr refusal;
  try {
    co_await run_on_thread(plan.work, memory, [&] { plan.check_memory(body, total); });
    co_return;
  } catch (const Error&) {
    refusal = std::current_exception();
  }
  memory.settle(0);
  for (size_t bytes_read = 0; !message.is_whole();) {
    bytes_read += std::exchange(body, {}).size();
    allow_for_body(bytes_read);
    co_await read_more(message, ConnectionPolicy::kStepBytes);
  }
  std::rethrow_exception(refusal);
}

void Connection::allow_for_body(size_t bytes_read) {
  socket_.extend(policy_.patience + 1s * (bytes_read / ConnectionPolicy::kSlowestBytesPerSecond));
}

awaitable<void> Connection::read_more(Message& message, size_t most) {
  BytesView fresh;
  try {
    fresh = co_await socket_.read(most);
  } catch (const boost::system::system_error& error) {
    if (error.code() != boost::asio::error::timed_out) throw;
    throw Rejection(408, "the request came too slowly");
  }
  if (fresh.empty()) throw Rejection(400, "the request was cut short");
  parse(message, fresh);
}

// Keeps only what the message cannot use yet, so an idle connection holds no buffer.
void Connection::parse(Message& message, BytesView fresh) {
  const BytesView input = unparsed_.empty() ? fresh : BytesView(unparsed_ += fresh);
  Bytes rest(input.substr(message.parse(input)));
  unparsed_.swap(rest);
}

// A reply's size is unknown until it is made, so a job starts only while there is some room.
awaitable<void> Connection::run(Work work, const Message& message, Quota::Lease& memory,
                                std::function<void()> job) {
  Quota::Lease thread(workers_.threads(work), memory);
  co_await thread.grow_to(1);
  co_await memory.grow_to(1);
  socket_.throw_if_cut();
  co_await workers_.run(work, std::move(job));
  memory.settle(message.output_bytes());
}

awaitable<void> Connection::send(BytesView bytes, Quota::Lease& memory) {
  memory.settle(bytes.size());
  socket_.allow(policy_.idle);
  for (size_t sent = 0; sent < bytes.size();) {
    memory.note_progress(sent, bytes.size());
    const size_t step = co_await socket_.write_some(bytes.substr(sent));
    sent += step;
    workers_.sent_bytes += step;
    socket_.extend(socket_.waited({}) + policy_.idle);
  }
  memory.settle(0);
}

}  // namespace tidecp::serve
