#include <boost/asio/ip/tcp.hpp>

#include "tools/forward/policy.h"
#include "tools/forward/receiver.h"
#include "tools/forward/relp_frame.h"
#include "tools/forward/syslog_line.h"

namespace tidecp::forward {
namespace {

// Syslog whose server answers each line. librelp's client does not say which lines were answered,
// so no bookmark could rest on it. See journal/forwarding.md.
class Relp final : public Receiver {
 public:
  explicit Relp(SyslogServer server) : server_(std::move(server)) {}

  size_t deliver(std::span<const Event> events) override {
    if (!stream_) open();
    events = events.first(std::min(events.size(), window_));
    const uint32_t first = number_ + 1;
    for (const Event& event : events) send("syslog", syslog_line(event));
    size_t taken = 0;
    try {
      for (; taken < events.size(); ++taken) await_answer(first + taken);
      window_ = std::min(2 * window_, kPolicy.relp_window);
    } catch (const Error&) {
      window_ = 1;  // Or the lines behind a rejected one would come again at each attempt.
      if (taken == 0) throw;
    }
    return taken;
  }

  // No session lies idle, for a firewall or a balancer to cut.
  void rest(absl::FunctionRef<std::optional<Listing>()> /*list*/) override {
    if (!stream_) return;
    send("close", "");
    receive();
    stream_.reset();
  }

 private:
  static constexpr uint32_t kLastNumber = 999'999'999;

  void open() {
    stream_.emplace().expires_after(kPolicy.timeout);
    stream_->connect(server_.host, server_.port);
    stream_->unsetf(std::ios::unitbuf);
    number_ = 0;
    send("open", "relp_version=0\nrelp_software=tidecp\ncommands=syslog");
    await_answer(number_);
  }

  void send(std::string command, std::string data) {
    stream_->expires_after(kPolicy.timeout);
    *stream_ << RelpFrame{++number_, std::move(command), std::move(data)}.text();
  }

  std::optional<RelpFrame> receive() {
    stream_->expires_after(kPolicy.timeout);
    stream_->flush();
    return RelpFrame::read(*stream_);
  }

  // Throws for any answer but 200. After any failure, a new session is needed.
  void await_answer(uint32_t number) {
    const std::optional<RelpFrame> frame = receive();
    const bool is_answer = frame && frame->command == "rsp" && frame->number == number;
    if (is_answer && frame->data.starts_with("200")) {
      if (number == number_ && number + kPolicy.relp_window >= kLastNumber) stream_.reset();
      return;
    }
    const boost::system::error_code error = stream_->error();
    stream_.reset();
    if (is_answer) throw Error(Code::kUnavailable, "it answered {:?}", frame->data.substr(0, 200));
    if (frame && frame->command == "serverclose") throw Error(Code::kUnavailable, "it is stopping");
    throw Error(Code::kUnavailable, "no answer in RELP came{}",
                error ? ": " + error.message() : "");
  }

  const SyslogServer server_;
  std::optional<boost::asio::ip::tcp::iostream> stream_;
  uint32_t number_ = 0;  // Of the session's last command.
  size_t window_ = 1;    // So many lines are sent before their answers are awaited.
};

}  // namespace

std::unique_ptr<Receiver> to_relp(const std::string& address) {
  return std::make_unique<Relp>(SyslogServer::parse(address));
}

}  // namespace tidecp::forward
