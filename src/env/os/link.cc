#include "env/os/link.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>

#include "base/wire.h"
#include "env/os/node_lock.h"

namespace tidecp::os {
namespace {

using asio::use_awaitable;

constexpr size_t kMostQueuedBytes = size_t{256} << 20;
constexpr size_t kSegmentBytes = 32 << 10;
constexpr size_t kBatchBytes = 1 << 20;
constexpr size_t kMostBytesAtOnce = 256 << 10;  // That a sender writes itself.

// Long enough for one resent SYN. A fresh dial then beats the kernel's growing gaps.
constexpr Duration kConnectTimeout = 1800ms;

constexpr Duration kLeastBackoff = 10ms;
constexpr Duration kMostBackoff = 500ms;

}  // namespace

Link::Link(asio::io_context& context, const Identity& identity, NodeId peer, Lane lane,
           Duration grace, Whereabouts::LookUp look_up)
    : context_(context),
      identity_(identity),
      peer_(peer),
      lane_(lane),
      grace_(grace),
      look_up_(std::move(look_up)),
      pause_(context) {}

bool Link::push(Bytes message) {
  const FrameHeader header = frame_header(message.size());
  const std::lock_guard lock(mutex_);
  if (queued_bytes_ > kMostQueuedBytes) {
    if (has_overflowed_.exchange(true)) return false;
    asio::post(context_, [this] {
      has_overflowed_ = false;
      on_drop(Drop::kQueueFull);
    });
    return false;
  }
  enqueue({header.data(), header.size()});
  if (message.size() < kSegmentBytes) {
    enqueue(message);
  } else {
    queued_bytes_ += message.size();
    queue_.push_back(std::move(message));
  }
  return !std::exchange(pumping_, true);
}

// Waking the lane's thread costs more than it does to send most messages.
void Link::flush() {
  Batch batch = queued_bytes_ <= kMostBytesAtOnce ? take_batch() : Batch();
  if (!batch.sealed.empty()) batch.connection->try_write(batch.sealed);
  if (batch.sealed.empty()) {
    queued_bytes_ -= std::exchange(batch.bytes, 0);
    if (stop_if_idle()) return;
  }
  asio::co_spawn(context_, pump(std::move(batch)), asio::detached);
}

void Link::open() {
  std::unique_lock lock(mutex_);
  opening_ = true;
  if (std::exchange(pumping_, true)) return;
  lock.unlock();
  asio::co_spawn(context_, pump({}), asio::detached);
}

void Link::set_address(const std::string& address) {
  const std::lock_guard lock(mutex_);
  address_ = address;
  asio::post(context_, [this] {
    backoff_ = {};
    pause_.cancel();
    if (!has_moved()) return;
    refused_at_ = Time::min();
    if (dialling_) dialling_->close();
    if (!connection_) return;
    disconnect();
    on_drop(Drop::kConnectionBroke);
  });
}

void Link::take_transmissions(Transmissions& total) {
  const std::lock_guard lock(mutex_);
  total.breaks += std::exchange(breaks_, 0);
  if (!connection_) return;
  const Transmissions own = meter_.take(packet_counts_of(connection_->socket().native_handle()));
  total.sent += own.sent;
  total.resent += own.resent;
  total.jammed |= own.jammed;
}

std::optional<PacketCounts> Link::packet_counts() {
  const std::lock_guard lock(mutex_);
  if (!connection_) return std::nullopt;
  return packet_counts_of(connection_->socket().native_handle());
}

void Link::enqueue(BytesView bytes) {
  if (queue_.empty() || queue_.back().size() >= kSegmentBytes) queue_.emplace_back();
  queue_.back() += bytes;
  queued_bytes_ += bytes.size();
}

bool Link::stop_if_idle() {
  const std::lock_guard lock(mutex_);
  pumping_ = (std::exchange(opening_, false) && !connection_) || !queue_.empty();
  return !pumping_;
}

// It is empty if there is no connection.
Link::Batch Link::take_batch() {
  std::unique_lock lock(mutex_);
  Batch batch{connection_};
  if (!batch.connection) return batch;
  for (; batch.bytes < kBatchBytes && !queue_.empty(); queue_.pop_front()) {
    batch.bytes += batch.sealed.emplace_back(std::move(queue_.front())).size();
  }
  lock.unlock();
  batch.connection->seal(batch.sealed);
  return batch;
}

awaitable<void> Link::pump(Batch batch) {
  for (;; batch = take_batch()) {
    try {
      if (!batch.sealed.empty()) co_await batch.connection->write(batch.sealed);
    } catch (const std::exception&) {
      if (batch.connection == connection_) note_break();
    }
    queued_bytes_ -= std::exchange(batch, {}).bytes;
    if (stop_if_idle()) co_return;
    if (!connection_) co_await dial();
  }
}

awaitable<void> Link::dial() {
  boost::system::error_code cut_short;
  pause_.expires_after(backoff_);
  co_await pause_.async_wait(asio::redirect_error(use_awaitable, cut_short));
  backoff_ = std::clamp(2 * backoff_, kLeastBackoff, kMostBackoff);

  if (has_moved()) {
    const std::lock_guard lock(mutex_);
    dialled_ = Whereabouts(address_, look_up_);
  }
  std::optional<std::string> failure;
  try {
    co_await connect();
  } catch (const std::exception& error) {
    failure = cause_of(error);
  }
  const std::shared_ptr<Connection> connection = std::exchange(dialling_, nullptr);
  const bool follows_break = std::exchange(follows_break_, false);
  if (has_moved()) co_return;  // The queue is whole, and waits for the next dial.
  if (failure) {
    // A peer that is merely down is no news. One that is there and will not talk is.
    const bool is_there = connection && connection->socket().is_open() && peer_ != kUnknownNode;
    if (std::exchange(last_failure_, *failure) != *failure) {
      spdlog::log(is_there ? spdlog::level::warn : spdlog::level::debug, "cannot reach node {}: {}",
                  peer_, *failure);
    }
    if (disconnect()) on_drop(Drop::kDialFailed);
    co_return;
  }
  backoff_ = kLeastBackoff;
  last_failure_.clear();
  connection->start_sending();
  {
    const std::lock_guard lock(mutex_);
    connection_ = connection;
    breaks_ += follows_break ? 1 : 0;
  }
  asio::co_spawn(context_, watch(connection), asio::detached);
}

// Leaves a greeted connection in `dialling_`, or throws. Each endpoint has its own deadlines.
awaitable<void> Link::connect() {
  const std::function<bool()> is_moot = std::bind_front(&Link::has_moved, this);
  const Whereabouts::Endpoints endpoints = co_await dialled_.find(is_moot);
  std::string cause;
  std::shared_ptr<Connection> answered;  // Its failure says more than that of any other.
  bool refused = false;
  bool silent = false;
  for (const tcp::endpoint& endpoint : endpoints) {
    if (has_moved()) break;
    dialling_ = std::make_shared<Connection>(tcp::socket(context_));
    dialling_->close_after(kConnectTimeout + grace_);
    boost::system::error_code error;
    co_await dialling_->socket().async_connect(endpoint,
                                               asio::redirect_error(use_awaitable, error));
    if (error) {
      refused |= error == asio::error::connection_refused;
      silent |= error == asio::error::operation_aborted;
      if (!answered) cause = error.message();
      continue;
    }
    dialling_->tune(kUnacknowledgedLimit + grace_);
    try {
      co_await greet(*dialling_);
      dialled_.prefer(endpoint);
      co_return;
    } catch (const std::exception& failure) {
      cause = cause_of(failure);
      answered = dialling_;
    }
  }
  if (refused && !silent && !answered && !has_moved()) refused_at_ = boot_time();
  dialling_ = answered;
  throw Error(Code::kUnavailable, "{}", cause);
}

bool Link::has_moved() {
  const std::lock_guard lock(mutex_);
  return address_ != dialled_.address();
}

awaitable<void> Link::greet(Connection& connection) {
  connection.close_after(kHandshakeTimeout + grace_);
  const Preamble preamble{.uses_tls = identity_.tls != nullptr, .lane = uint8_t(lane_)};
  co_await asio::async_write(connection.socket(), asio::buffer(&preamble, sizeof preamble),
                             use_awaitable);
  if (identity_.tls)
    co_await connection.start_tls(identity_.tls->for_peers(), asio::ssl::stream_base::client);
  co_await connection.write_frame(wire::encode(Hello{identity_.cluster,
                                                     identity_.self,
                                                     peer_,
                                                     identity_.address,
                                                     identity_.badge(),
                                                     {identity_.lineage()},
                                                     {identity_.home()}}));
  const Bytes refusal = co_await connection.read_greeting();
  const auto says = [&](std::string_view words) { return refusal.find(words) != Bytes::npos; };
  if (says(kOriginalRuns) || says(kOriginalMoved) || says(kReplaced)) {
    told_of_original_at_ = boot_time();
  }
  if (!refusal.empty()) throw Error(Code::kInvalid, "{}", refusal);
  connection.keep_open();
}

// Nothing more comes back, so a read ends only when the connection does. Noticing that at once
// saves the first message after the peer's restart.
awaitable<void> Link::watch(std::shared_ptr<Connection> connection) {
  char byte = 0;
  boost::system::error_code error;
  co_await connection->socket().async_read_some(asio::buffer(&byte, 1),
                                                asio::redirect_error(use_awaitable, error));
  spdlog::debug("lost the connection to node {}: {}", peer_, error.message());
  if (connection == connection_) note_break();
}

// A dial at once tells a fault of the link from the end of the peer's process.
void Link::note_break() {
  disconnect();
  if (peer_ == kUnknownNode) return;
  follows_break_ = true;
  open();
  on_drop(Drop::kConnectionBroke);
}

// The queue goes too, since it may begin in the middle of a frame. Returns whether it held any.
bool Link::disconnect() {
  const std::lock_guard lock(mutex_);
  const bool had_queue = !queue_.empty();
  for (const Bytes& segment : std::exchange(queue_, {})) queued_bytes_ -= segment.size();
  meter_ = {};
  if (connection_) std::exchange(connection_, nullptr)->close();
  return had_queue;
}

}  // namespace tidecp::os
