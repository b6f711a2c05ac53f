#include <poll.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/json.hpp>
#include <boost/url/authority_view.hpp>

#include "base/error.h"
#include "tools/forward/policy.h"
#include "tools/forward/receiver.h"
#include "tools/forward/words.h"

namespace tidecp::forward {
namespace {

namespace json = boost::json;
using boost::asio::ip::tcp;
using Clock = std::chrono::steady_clock;

// A message of RFC 5424, from the facility local0.
std::string line_of(Event event) {
  constexpr int kWarning = 132;
  constexpr int kNotice = 133;
  shorten_lists(event.at("finding").as_object());
  if (event.contains("new")) shorten_lists(event.at("new").as_object());
  const std::string type = plain(event.at("type"));
  return fmt::format("<{}>1 {} {} tidecp - {} - {}\n", type == "ended" ? kNotice : kWarning,
                     time_text(), boost::asio::ip::host_name(), type, json::serialize(event));
}

// Syslog has no acknowledgement. But a server closes its side as soon as it has read to the end of
// ours, and one that dies with unread bytes resets the connection. A balancer with no server closes
// too, though at a time of its own. So lines have arrived once their connection has outlasted a
// trial, and is then closed in answer to our side. See journal/forwarding.md.
class Syslog final : public Receiver {
 public:
  Syslog(std::string host, std::string port) : host_(std::move(host)), port_(std::move(port)) {}

  size_t deliver(std::span<const Event> events) override {
    std::string lines;
    for (const Event& event : events) lines += line_of(event);
    // A relay may not tell that its server has gone, so a connection takes lines only while they
    // come without a pause. After a failure, new lines go along with those that are sent again.
    if ((stream_ && Clock::now() > std::min(trial_end_, written_at_ + kPolicy.poll_interval)) ||
        unconfirmed_.size() > kPolicy.syslog_unconfirmed_bytes) {
      confirm();
    }
    if (!stream_) connect();
    write(lines);
    unconfirmed_ += lines;
    return events.size();
  }

  bool has_all() const override { return unconfirmed_.empty(); }

  void rest(absl::FunctionRef<std::optional<Listing>()> /*list*/) override { confirm(); }

 private:
  void confirm() {
    if (unconfirmed_.empty()) return;
    if (!stream_) connect();
    insist_on_open_for(std::max<Duration>(trial_end_ - Clock::now(), quiet_));
    close();
    unconfirmed_.clear();
  }

  void connect() {
    stream_.emplace().expires_after(kPolicy.timeout);
    stream_->connect(host_, port_);
    write(unconfirmed_);
    trial_end_ = Clock::now() + kPolicy.syslog_trial;
  }

  void write(std::string_view lines) {
    stream_->expires_after(kPolicy.timeout);
    if (!(*stream_ << lines << std::flush)) fail(stream_->error().message());
    written_at_ = Clock::now();
  }

  void insist_on_open_for(Duration wait) {
    pollfd peer{.fd = stream_->socket().native_handle(), .events = POLLRDHUP};
    if (poll(&peer, 1, static_cast<int>(wait / 1ms)) == 0) return;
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

  [[noreturn]] void fail(const std::string& cause) {
    stream_.reset();
    throw Error(Code::kUnavailable, "{}", cause);
  }

  const std::string host_;
  const std::string port_;
  std::optional<tcp::iostream> stream_;  // It has been given all of `unconfirmed_`.
  std::string unconfirmed_;
  Time trial_end_;
  Time written_at_;
  Duration quiet_ = 0s;  // A pause before closing, in which a slow server can catch up.
  Duration prompt_close_ = kPolicy.syslog_prompt_close;  // It allows for this server's delay.
  std::optional<Duration> late_close_;  // The age of the last connection, if it was closed late.
};

}  // namespace

std::unique_ptr<Receiver> to_syslog(const std::string& address) {
  const auto parts = boost::urls::parse_authority(address);
  if (!parts || parts->encoded_host().empty() || parts->port_number() == 0 ||
      parts->has_userinfo()) {
    throw Error(Code::kInvalid,
                "'{}' is not like HOST:PORT, of a syslog server that listens on TCP", address);
  }
  return std::make_unique<Syslog>(parts->host_address(), std::string(parts->port()));
}

}  // namespace tidecp::forward
