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

void shorten_lists(json::object& item) {
  for (const char* name : {"hours", "components", "cut"}) item.erase(name);
  for (const char* mode : {"src", "dst", "port"}) {
    json::array& labels = item.at(mode).as_array();
    labels.resize(std::min(labels.size(), kPolicy.syslog_labels));
  }
}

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

class Syslog final : public Receiver {
 public:
  Syslog(std::string host, std::string port) : host_(std::move(host)), port_(std::move(port)) {}

  // Syslog has no acknowledgement. But a server closes its side only once it has read to the end of
  // ours, and one that dies with unread bytes resets the connection.
  size_t deliver(std::span<const Event> events) override {
    tcp::iostream stream;
    stream.expires_after(kPolicy.timeout);
    stream.connect(host_, port_);
    for (const Event& event : events) stream << line_of(event);
    boost::system::error_code error = stream.flush() ? boost::system::error_code() : stream.error();
    if (!error) std::ignore = stream.socket().shutdown(tcp::socket::shutdown_send, error);
    if (!error) {
      stream.ignore(std::numeric_limits<std::streamsize>::max());
      error = stream.error();
    }
    if (error != boost::asio::error::eof) throw Error(Code::kUnavailable, "{}", error.message());
    return events.size();
  }

 private:
  const std::string host_;
  const std::string port_;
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
