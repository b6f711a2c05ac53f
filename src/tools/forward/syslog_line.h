#pragma once

#include "tools/forward/receiver.h"

namespace tidecp::forward {

struct SyslogServer {
  std::string host;
  std::string port;

  // From HOST:PORT. Throws kInvalid.
  static SyslogServer parse(const std::string& address);
};

// The event's short form as a message of RFC 5424, from the facility local0, with no line end.
std::string syslog_line(const Event& event);

}  // namespace tidecp::forward
