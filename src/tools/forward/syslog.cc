#include <absl/strings/str_join.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <thread>

#include "base/error.h"
#include "tools/forward/policy.h"
#include "tools/forward/receiver.h"
#include "tools/forward/syslog_line.h"

namespace tidecp::forward {
namespace {

using boost::asio::ip::tcp;
using Clock = std::chrono::steady_clock;

// Syslog has no acknowledgement. But a server closes its side as soon as it has read to the end of
// ours, and one that dies with unread bytes resets the connection. A balancer with no server closes
// too, though at a time of its own. So lines are taken to have arrived once their connection has
// outlasted a trial, and is then closed in answer to our side. See journal/forwarding.md.
//
// Some servers never close so. Their connections are held open for new lines, for longer each time,
// and a line has arrived once more bytes have followed it than any buffer holds. A relay with no
// server may read them too, so that counts only after a long trial.
class Syslog final : public Receiver {
 public:
  explicit Syslog(SyslogServer server) : server_(std::move(server)) {}

  size_t deliver(std::span<const Event> events) override {
    // A relay may not tell that its server has gone, so a close confirms only the lines that came
    // without a pause. After a failure, new lines go along with those that are sent again.
    if (stream_ && is_held()) {
      is_full() ? await_long_trial() : insist_on_open_for(0s);
      if (!early_lines_) early_lines_ = lines_.size();
    } else if (stream_ &&
               (is_full() ||
                Clock::now() > std::min(trial_end_, written_at_ + kPolicy.poll_interval))) {
      confirm();
    }
    while (!stream_) {
      connect();
      if (is_full() && !is_held()) confirm();  // Or each attempt would add to the lines.
    }
    std::vector<std::string> lines(events.size());
    std::ranges::transform(events, lines.begin(),
                           [](const Event& it) { return syslog_line(it) + '\n'; });
    write(absl::StrJoin(lines, ""));
    for (std::string& line : lines) bytes_ += lines_.emplace_back(std::move(line)).size();
    if (Clock::now() >= long_trial_end_) forget_read_lines();
    return events.size();
  }

  size_t unconfirmed() const override { return lines_.size(); }

  void rest(absl::FunctionRef<std::optional<Listing>()> /*list*/) override {
    if (lines_.empty() || (!stream_ && Clock::now() < next_repeat_)) return;
    if (!stream_) connect();
    is_held() ? insist_on_open_for(0s) : confirm();
  }

 private:
  bool is_held() const { return Clock::now() < hold_end_; }
  bool is_full() const { return bytes_ > kPolicy.syslog_unconfirmed_bytes; }

  void confirm() {
    insist_on_open_for(std::max<Duration>(trial_end_ - Clock::now(), quiet_));
    close();
    for (size_t count = early_lines_.value_or(lines_.size()); count > 0; --count) forget_first();
    failures_ = 0;
    first_sent_.reset();
  }

  void hold_past_long_trial() {
    hold_end_ = std::max(hold_end_, long_trial_end_ + kPolicy.syslog_least_hold);
  }

  void await_long_trial() {
    hold_past_long_trial();
    insist_on_open_for(std::max<Duration>(long_trial_end_ - Clock::now(), 0s));
  }

  // It stays full, so that the next connection is paced too.
  void forget_read_lines() {
    while (bytes_ - lines_.front().size() > kPolicy.syslog_unconfirmed_bytes) forget_first();
  }

  void forget_first() {
    bytes_ -= lines_.front().size();
    lines_.pop_front();
    if (early_lines_ > size_t{0}) --*early_lines_;
  }

  void connect() {
    stream_.emplace().expires_after(kPolicy.timeout);
    stream_->connect(server_.host, server_.port);
    if (!*stream_) give_up(stream_->error().message());
    const int limit = kPolicy.syslog_longest_quiet / 1ms;  // A firewall may forget a connection.
    setsockopt(stream_->socket().native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &limit,
               sizeof limit);
    const Time now = Clock::now();
    if (!first_sent_) first_sent_ = now;
    trial_end_ = now + kPolicy.syslog_trial;
    long_trial_end_ = now + kPolicy.syslog_long_trial;
    early_lines_.reset();
    hold_end_ = failures_ < 2
                    ? now
                    : now + std::max<Duration>(kPolicy.syslog_least_hold, now - *first_sent_);
    if (is_held()) quiet_ = 0s;
    if (is_held() && is_full()) hold_past_long_trial();
    repeat();
  }

  // A full backlog is spread over the trial, which an idle timeout would otherwise cut short.
  void repeat() {
    const Time began = Clock::now();
    const Duration trial = is_held() ? kPolicy.syslog_long_trial : kPolicy.syslog_trial;
    size_t sent = 0;
    for (const std::string& line : lines_) {
      write(line);
      sent += line.size();
      if (is_full()) std::this_thread::sleep_until(began + trial * (1.0 * sent / bytes_));
    }
    trial_end_ = (is_full() ? began : Clock::now()) + kPolicy.syslog_trial;
  }

  void write(std::string_view lines) {
    stream_->expires_after(kPolicy.timeout);
    if (!(*stream_ << lines << std::flush)) fail(stream_->error().message());
    written_at_ = Clock::now();
  }

  void insist_on_open_for(Duration wait) {
    pollfd peer{.fd = stream_->socket().native_handle(), .events = POLLRDHUP};
    const auto whole = std::chrono::ceil<std::chrono::milliseconds>(wait);
    if (poll(&peer, 1, static_cast<int>(whole.count())) == 0) return;
    quiet_ = 0s;
    late_close_.reset();
    fail("the connection was closed from the other side, as by a balancer that has no server");
  }

  void close() {
    const Time began = Clock::now();
    boost::system::error_code error;
    std::ignore = stream_->socket().shutdown(tcp::socket::shutdown_send, error);
    if (error) fail(error.message());
    stream_->expires_after(kPolicy.timeout);
    stream_->ignore(std::numeric_limits<std::streamsize>::max());
    // A reset confirms nothing: it also comes from a peer that has not read a byte.
    const bool has_closed = stream_->error() == boost::asio::error::eof;
    const Duration took = Clock::now() - began;
    const Duration age = began - (trial_end_ - kPolicy.syslog_trial);
    // A timeout that had closed the last connection would have closed this one by now.
    const bool has_outlasted = late_close_ && age > *late_close_;
    if (took > prompt_close_ && !(has_closed && has_outlasted)) {
      quiet_ = std::min(age + 2 * took, kPolicy.syslog_longest_quiet);
      if (has_closed) late_close_ = std::min(age + took, quiet_);
      fail("it was slow to close the connection, so its last lines are sent again");
    }
    if (!has_closed) fail(stream_->error().message());
    stream_.reset();
    late_close_.reset();
    quiet_ = took > prompt_close_ ? 0s : quiet_ * 3 / 4;  // No pause shortens a constant delay.
    prompt_close_ = kPolicy.syslog_prompt_close + took;
  }

  // The server may have the lines, so it gets them again ever more rarely.
  [[noreturn]] void fail(const std::string& cause) {
    const Time now = Clock::now();
    failures_ += now >= trial_end_;
    // A relay that cuts every connection may have a server again, which only a close can show.
    if (is_held() && is_full() && now < long_trial_end_) failures_ = 0;
    next_repeat_ = trial_end_ - kPolicy.syslog_trial +
                   std::min<Duration>((now - *first_sent_) / 4, kPolicy.syslog_longest_gap);
    give_up(cause);
  }

  [[noreturn]] void give_up(const std::string& cause) {
    stream_.reset();
    throw Error(Code::kUnavailable, "{}", cause);
  }

  const SyslogServer server_;
  std::optional<tcp::iostream> stream_;  // It has been given all of `lines_`.
  std::deque<std::string> lines_;        // Not confirmed yet.
  size_t bytes_ = 0;
  std::optional<size_t> early_lines_;  // So many came before the stream took more in its hold.
  std::optional<Time> first_sent_;     // The first connection since lines were confirmed,
  size_t failures_ = 0;                // and how many have failed after their trial.
  Time next_repeat_;
  Time hold_end_;
  Time trial_end_;
  Time long_trial_end_;
  Time written_at_;
  Duration quiet_ = 0s;  // A pause before closing, in which a slow server can catch up.
  Duration prompt_close_ = kPolicy.syslog_prompt_close;  // It allows for this server's delay.
  std::optional<Duration> late_close_;  // The age of the last connection, if it was closed late.
};

}  // namespace

std::unique_ptr<Receiver> to_syslog(const std::string& address) {
  return std::make_unique<Syslog>(SyslogServer::parse(address));
}

}  // namespace tidecp::forward
