#include "tools/forward/syslog_line.h"

#include <boost/asio/ip/host_name.hpp>
#include <boost/json/serialize.hpp>
#include <boost/url/authority_view.hpp>

#include "tools/forward/words.h"

namespace tidecp::forward {

SyslogServer SyslogServer::parse(const std::string& address) {
  const auto parts = boost::urls::parse_authority(address);
  if (!parts || parts->encoded_host().empty() || parts->port_number() == 0 ||
      parts->has_userinfo()) {
    throw Error(Code::kInvalid,
                "'{}' is not like HOST:PORT, of a syslog server that listens on TCP", address);
  }
  return {parts->host_address(), std::string(parts->port())};
}

std::string syslog_line(const Event& event) {
  constexpr int kWarning = 132;
  constexpr int kNotice = 133;
  return fmt::format("<{}>1 {} {} tidecp - {} - {}", is_end(event) ? kNotice : kWarning,
                     time_text(), boost::asio::ip::host_name(), plain(event.at("type")),
                     boost::json::serialize(short_form(event)));
}

}  // namespace tidecp::forward
